"""Shows that `check_history.py` can fail: plants one corruption at a time in a record, and expects a new violation of a named rule.

Usage: plant_corruptions.py HISTORY.pickle, with a record of profile 11 or 14. Exits 1 if a corruption is missed or cannot be planted.
"""

import pickle
import sys
from pathlib import Path

from check_history import Checker


def flip_bit(value):
    return bytes([value[0] ^ 1]) + value[1:]


def replace_item(items, index, value):
    return (*items[:index], value, *items[index + 1 :])


def find_event(history, operation, predicate=lambda event: True):
    """Returns the middle one of the answered events of `operation` that satisfy `predicate`."""
    events = [it for it in history["events"] if it["operation"] == operation and it["end"] and it["result"] and predicate(it)]
    return events[len(events) // 2]


def change_result(operation, path, change, predicate=lambda event: True):
    def replace_nested(value, path):
        return replace_item(value, path[0], replace_nested(value[path[0]], path[1:])) if path else change(value)

    def corrupt(history):
        event = find_event(history, operation, predicate)
        event["result"] = replace_nested(event["result"], path)

    return corrupt


def change_fields(operation, create_fields, predicate=lambda event: True):
    def corrupt(history):
        event = find_event(history, operation, predicate)
        event.update(create_fields(event))

    return corrupt


def create_error(kind, code, **fields):
    return {"result": None, "error": {"kind": kind, "code": code, "is_retryable": False, "trailer": "false", "message": "", "fields": fields}}


def drop_confirmed_blocks(history):
    del history["chain"][find_event(history, "submit")["height"] :]


def return_stale_records(history):
    event = find_event(history, "records", lambda it: it["height"] is None and it["result"][0][0] > 5)
    event.update(start=event["start"] + 20, end=event["end"] + 20)


def return_stale_check(history):
    event = find_event(history, "check", lambda it: it["version"] is None)
    event.update(start=event["start"] + 20, end=event["end"] + 20)


def commit_defective_block(history):
    next(it for it in history["events"] if it["operation"] == "defective_submit")["blocks"][1] = history["chain"][5][2]


def commit_on_other_parent(history):
    submitted = find_event(history, "submit")["block"]
    history["events"] = [it for it in history["events"] if it["operation"] != "finalize"]
    for event in history["events"]:
        if event["operation"] in ("submit", "client_submit") and event["block"] == submitted:
            event.update(parent=bytes(32), result=None)


def commit_unrequested_block(history):
    submitted = find_event(history, "submit")["block"]
    history["events"] = [it for it in history["events"] if it.get("block") != submitted and it["operation"] != "finalize"]


def add_event(operation, **fields):
    def corrupt(history):
        start = find_event(history, "submit")["start"]
        history["events"].append({"operation": operation, "start": start, "end": start, "error": None, "result": None, **fields})

    return corrupt


def add_stuck_reader(history):
    add_event("client_feed", height=1, end=None)(history)
    history["events"] = [it for it in history["events"] if it["operation"] != "fault"]


def corrupt_final_root(history):
    history["chain"][7] = replace_item(history["chain"][7], 3, flip_bit(history["chain"][7][3]))


def corrupt_header_hash(history):
    entry = history["header_hashes"].pop()
    history["header_hashes"].add(replace_item(entry, 3, flip_bit(entry[3])))


def add_second_leader(history):
    event = find_event(history, "status", lambda it: it["result"]["is_active"])
    history["events"].append(event | {"node": "coordinator-9"})


CORRUPTIONS = [
    (drop_confirmed_blocks, "a reported header is in the final chain"),
    (corrupt_final_root, "the final chain has the model's headers"),
    (corrupt_header_hash, "the header hash"),
    (change_result("submit", [0, 3], flip_bit), "the header is the committed one"),
    (change_result("submit", [1], flip_bit, lambda it: it["result"][1]), "the receipts are the model's"),
    (change_result("submit", [1], lambda _: None), "a retained result has receipts"),
    (change_fields("submit", lambda it: {"parent": bytes(32)}), "on the parent that it named"),
    (change_result("speculate", [0, 3], flip_bit), "a proposal has the model's header"),
    (change_result("records", [1], lambda records: [(records[0][0], b"\x01"), *records[1:]]), "records are the model's"),
    (change_result("records", [2], lambda _: False), "proofs verify"),
    (return_stale_records, "the latest state is not older"),
    (return_stale_check, "the latest version of a check"),
    (
        change_result("check", [1], lambda outcomes: [(outcomes[0][0], 10**9), *outcomes[1:]], lambda it: it["result"][1] and it["is_committed"]),
        "expected nonces",
    ),
    (change_result("client_feed", [2], flip_bit), "the changed records are the model's"),
    (change_fields("client_feed", lambda it: {"height": it["height"] - 1}), "the height is the requested one"),
    (change_result("changes", [], lambda blocks: blocks[1:], lambda it: len(it["result"]) > 1), "consecutive"),
    (change_result("subtree_root", [2], flip_bit), "the subtree root"),
    (change_result("restore", [1], flip_bit), "exactly the model's records"),
    (change_result("export", [1], flip_bit), "exactly the model's records"),
    (change_fields("restore", lambda it: {"result": None}), "a listed height restores"),
    (change_result("backup_list", [], lambda ranges: [(ranges[0][0], ranges[0][0])]), "stays listed"),
    (change_fields("result", lambda it: create_error("not_committed", "OUT_OF_RANGE") | {"height": 1}), "not_committed only above"),
    (change_fields("result", lambda it: create_error("behind_client", "DATA_LOSS")), "no false data-loss"),
    (change_fields("changes", lambda it: create_error("not_retained", "OUT_OF_RANGE", height=it["height"])), "not_retained only outside the retention"),
    (change_fields("client_result", lambda it: create_error("unknown_version", "NOT_FOUND")), "a client fails only"),
    (change_fields("result", lambda it: {"start": it["start"] - 300, "node": "coordinator-9"}), "within the request timeout"),
    (add_stuck_reader, "a stream yields a committed block"),
    (add_event("foreign_call", node="coordinator-0", result=True), "another history"),
    (commit_defective_block, "neither a defective block"),
    (commit_on_other_parent, "only on the parent that it named"),
    (commit_unrequested_block, "only after its submission"),
    (add_second_leader, "an epoch has one leader"),
    (add_event("exit", node="shard-0", description=""), "no process exits"),
    (add_event("progress", promise="C14", result=False), "blocks commit"),
]


def count_violations(history, rule):
    checker = Checker(history)
    checker.run_checks()
    return {key: len(it) for key, it in checker.violations.items() if rule in key[1]}


def main():
    content, missed_count = Path(sys.argv[1]).read_bytes(), 0
    baseline = count_violations(pickle.loads(content), "")
    for corrupt, rule in CORRUPTIONS:
        history = pickle.loads(content)
        try:
            corrupt(history)
        except (IndexError, StopIteration):
            verdict = "NOT PLANTED"
        else:
            verdict = "detected" if any(count > baseline.get(key, 0) for key, count in count_violations(history, rule).items()) else "MISSED"
        missed_count += verdict != "detected"
        print(f"{verdict}: {rule}", flush=True)
    print(f"{len(CORRUPTIONS) - missed_count} of {len(CORRUPTIONS)} corruptions were detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
