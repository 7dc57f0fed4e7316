"""The steps that the store takes for many files at once."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress

from stoker.blobs.files import Files
from stoker.blobs.names import parse_name

Survey = tuple[list[str], list[str]]
"""Some paths, and those of them that may not be files of the size that their names give."""


class FileBatches:
    """Each phase covers all the files, so that they share the file system's commits."""

    def __init__(self, files: Files) -> None:
        self._files = files

    def survey(self) -> Iterator[Survey]:
        """Of every file, in parts."""
        yield self._surveyed(self._files.scan())

    def _surveyed(self, paths: Iterable[str]) -> Survey:
        found, doubtful = [*paths], []
        for path in found:
            try:
                if self._files.size(path) != parse_name(path).size:
                    doubtful.append(path)
            except (OSError, ValueError):
                doubtful.append(path)
        return found, doubtful

    def write_synced(self, contents: Mapping[str, bytes | str]) -> None:
        """Each path has its bytes, or another path to link to. After an `OSError`, remove all."""
        files = self._files
        for draft, data in contents.items():
            files.link(data, draft) if isinstance(data, str) else files.write(draft, data)
        for draft in contents:
            files.sync(draft)

    def sync_folders(self, folders: Sequence[str]) -> None:
        files = self._files
        for folder in folders:
            files.sync(folder)

    def read_uncached(self, paths: Sequence[str]) -> dict[str, bytes]:
        """Those that can be read. It leaves nothing in the page cache."""
        found = {}
        for path in paths:
            with suppress(OSError):
                found[path] = self._files.read(path)
                self._files.uncache(path)
        return found
