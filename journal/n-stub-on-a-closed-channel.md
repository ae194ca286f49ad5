# A call on a closed Python channel crashed the process

**Found by.** A model-run review of the feed's shutdown.

**Symptom.** A stub of `Client.open_channel` that was called after `close` caused a segmentation fault. By reading, so could `Client.close` beside a feed in another thread.

**Cause.** Generated stubs register their methods with the channel, which crashes grpcio 1.86 if that is closed. The client creates stubs for each call, because a channel can be replaced.

**Fix.** Its channels register no methods. Such a call raises `ValueError`.

**Test.** `test_call_on_a_closed_channel_raises_an_error`.

**Cost.** gRPC copies the method's name for each call.
