# A checkpoint step outlived a recovery's installation

- **Found by** the simulator, with seed 98001120 at 70b27b13. It was not shown on real processes.
- **Symptom.** A replica installed a new history and loaded it. At its next start a segment file had another range than
  the manifest listed, so it moved its files aside. A sole replica would have lost its state.
- **Cause.** An installation loads the directory again, but left the old `Storage` open. A checkpoint step that had been
  queued before ran afterwards. Both handles then chose the same generations for different segments.
- **Wrong guess.** That the injected read errors of that seed had made the replica discard its files.
- **Fix.** The installation and the reload after a failed replay share `reload_state`, which first closes the handle.
  That waits for a running write and refuses later ones. A replacement already did so; no other path loads twice.
- **Test.** `p3_checkpoint_step_from_before_an_installation_changes_no_file_after_it`.
