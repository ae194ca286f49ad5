"""The caller's iterators of blocks, which a reader thread can outlive."""

import threading
import weakref
from collections.abc import Callable, Iterable, Iterator

from kiroa._block import Block


class BlockSource:
    """An iterator that successive submitters share.

    Nothing can interrupt a thread inside `next`. If its submitter stops meanwhile, the block that
    it gets is kept for the next submitter of that iterator.
    """

    def __init__(self, blocks: Iterator[Block], kept_blocks: dict["BlockSource", Block]) -> None:
        self._blocks, self._kept_blocks = blocks, kept_blocks
        self._lock = threading.Lock()

    def iter_blocks(self, is_stopped: Callable[[], bool]) -> Iterator[Block]:
        while True:
            with self._lock:
                if is_stopped():
                    return
                try:
                    block = self._kept_blocks.pop(self, None) or next(self._blocks)
                except StopIteration:
                    return
                if is_stopped():
                    self._kept_blocks[self] = block
                    return
            yield block


class BlockSources:
    """The sources of one client that have a reader or a kept block."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sources: weakref.WeakValueDictionary[int, BlockSource] = weakref.WeakValueDictionary()
        self._kept_blocks: dict[BlockSource, Block] = {}

    def get_source(self, blocks: Iterable[Block]) -> BlockSource:
        iterator = iter(blocks)
        with self._lock:
            return self._sources.setdefault(id(iterator), BlockSource(iterator, self._kept_blocks))
