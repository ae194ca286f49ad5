"""The resources that end with a client, and the effect of `fork` on them."""

import os
import threading
import weakref
from collections.abc import Callable
from typing import Protocol

from kiroa._errors import KiroaError


class Closable(Protocol):
    def close(self) -> None: ...


class Lifetime:
    """The channels, submitters and threads of one client."""

    def __init__(self) -> None:
        self.is_closed = False
        self._lock = threading.RLock()
        self._resources: weakref.WeakSet[Closable] = weakref.WeakSet()
        self._threads: list[threading.Thread] = []
        self.check_open()

    def check_open(self) -> None:
        if _is_forked:
            raise KiroaError(
                "gRPC cannot be used in a process that was forked while a Client was open; use the "
                'start method "spawn" or "forkserver", or close every Client before the fork'
            )
        if self.is_closed:
            raise ValueError("the client is closed")

    def add_resource(self, resource: Closable) -> None:
        """Closes `resource` with the client, or at once if that is closed."""
        with self._lock:
            if not self.is_closed:
                self._resources.add(resource)
                with _registry_lock:
                    _used_lifetimes.add(self)
                return
        resource.close()

    def start_thread(self, name: str, run: Callable[[], None]) -> None:
        """Starts a thread that calls gRPC. It must end once the resources are closed."""
        thread = threading.Thread(target=run, name=name, daemon=True)
        thread.start()
        self._threads.append(thread)

    def join_threads(self) -> None:
        for thread in self._threads:
            thread.join()

    def close(self) -> None:
        # The resources of a forked process belong to its parent.
        if _is_forked:
            return
        with self._lock:
            self.is_closed = True
            resources = list(self._resources)
        for resource in resources:
            resource.close()


_registry_lock = threading.RLock()
_used_lifetimes: weakref.WeakSet[Lifetime] = weakref.WeakSet()
# Whether this process inherited gRPC's state without the threads that serve it.
_is_forked = False


def _prepare_fork() -> None:
    if _is_forked:
        return
    with _registry_lock:
        lifetimes = list(_used_lifetimes)
    for lifetime in lifetimes:
        if lifetime.is_closed:
            lifetime.join_threads()


def _record_fork() -> None:
    global _is_forked, _registry_lock
    _registry_lock = threading.RLock()
    _is_forked = _is_forked or any(not lifetime.is_closed for lifetime in _used_lifetimes)


os.register_at_fork(before=_prepare_fork, after_in_child=_record_fork)
