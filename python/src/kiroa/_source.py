"""The caller's iterators of blocks, which a reader thread can outlive."""

import queue
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from kiroa._block import Block, check_block

# Limit on waiting for a reader that has taken a block from a shared queue to store it.
_HANDOVER_TIMEOUT_SECONDS = 2.0
_CallableIterator: type = type(iter(int, 0))


def _find_queue(blocks: Iterator[Block]) -> queue.Queue[Any] | None:
    """Returns the queue if `blocks` is an unexhausted `iter(queue.get, sentinel)`."""
    if type(blocks) is not _CallableIterator:
        return None
    function = blocks.__reduce__()[1][0]
    is_get = getattr(function, "__func__", None) is queue.Queue.get
    return getattr(function, "__self__", None) if is_get else None


class BlockSource:
    """An iterator that successive submitters share.

    Nothing can interrupt a thread inside `next`, so the reader of a queue first waits until that
    has an item. With any other iterator, the submitter can stop during `next`. That block is kept
    for the next submitter of the iterator. If the submitter failed with a retryable error, the
    block also fills a gap in another iterator, which may share its queue.
    """

    def __init__(self, blocks: Iterator[Block], sources: "BlockSources") -> None:
        self._blocks, self.sources = blocks, sources
        self._lock = threading.Lock()
        self.has_failed = False
        """Whether its last submitter ended with a retryable error."""

    def _wait_for_item(self, is_stopped: Callable[[], bool]) -> None:
        if (items := _find_queue(self._blocks)) is not None:
            with items.not_empty:
                # From Python 3.13 on, `get` raises `ShutDown` for an empty queue that is shut down.
                items.not_empty.wait_for(
                    lambda: is_stopped() or items._qsize() or getattr(items, "is_shutdown", False)
                )
                # `put` wakes only one consumer, and this one may leave the item to the others.
                items.not_empty.notify_all()

    def interrupt_reader(self) -> None:
        """After a submitter has stopped, waits until its reader no longer uses a queue."""
        # At the interpreter's exit, the reader no longer runs and never releases its locks.
        if not sys.is_finalizing() and (items := _find_queue(self._blocks)) is not None:
            with items.not_empty:
                items.not_empty.notify_all()
            # The reader blocks in `next` if a concurrent consumer has taken its item.
            if self._lock.acquire(timeout=_HANDOVER_TIMEOUT_SECONDS):
                self._lock.release()

    def iter_blocks(self, is_stopped: Callable[[], bool]) -> Iterator[Block]:
        while True:
            with self._lock:
                if not self.sources.has_kept_block(self):
                    self._wait_for_item(is_stopped)
                if is_stopped():
                    return
                try:
                    block = self.sources.take_kept_block(self) or check_block(next(self._blocks))
                except StopIteration:
                    return
                if is_stopped():
                    self.sources.keep_block(self, block)
                    return
            yield block


class BlockSources:
    """The sources of one client that have a reader or a kept block."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._sources: weakref.WeakValueDictionary[int, BlockSource] = weakref.WeakValueDictionary()
        self._kept_blocks: dict[BlockSource, Block] = {}

    def get_source(self, blocks: Iterable[Block]) -> BlockSource:
        iterator = iter(blocks)
        with self._condition:
            return self._sources.setdefault(id(iterator), BlockSource(iterator, self))

    def keep_block(self, source: BlockSource, block: Block) -> None:
        with self._condition:
            self._kept_blocks[source] = block
            self._condition.notify_all()

    def has_kept_block(self, source: BlockSource) -> bool:
        with self._condition:
            return source in self._kept_blocks

    def take_kept_block(self, source: BlockSource) -> Block | None:
        with self._condition:
            return self._kept_blocks.pop(source, None)

    def take_late_block(self, height: int) -> Block | None:
        """Returns the block of `height` that the reader of a failed submitter got, if any."""

        def find_source() -> BlockSource | None:
            kept = self._kept_blocks.items()
            return next(
                (it for it, block in kept if it.has_failed and block.height == height), None
            )

        with self._condition:
            if not any(source.has_failed for source in self._sources.values()):
                return None
            source = self._condition.wait_for(find_source, _HANDOVER_TIMEOUT_SECONDS)
            return self._kept_blocks.pop(source) if source else None
