"""Which of a member's names are hard links to the same bytes. See journal/blob-links.md."""

from stoker.blobs.names import body_of, parse_name


class Bodies:
    def __init__(self) -> None:
        self.shared_bytes = 0
        """What the names would take beyond their bodies, if each had a file of its own."""
        self._names: dict[str, dict[str, None]] = {}

    def add(self, name: str) -> None:
        if (body := body_of(name)) and name not in (names := self._names.setdefault(body, {})):
            self.shared_bytes += parse_name(name).size * bool(names)
            names[name] = None

    def discard(self, name: str) -> None:
        if name in (names := self._names.get(body := body_of(name), {})):
            del names[name]
            self.shared_bytes -= parse_name(name).size * bool(names)
            if not names:
                del self._names[body]

    def twin(self, name: str) -> str:
        """The newest other name with its body, if any. A file can have only so many links, and the
        newest name is that of the latest copy."""
        return next((it for it in reversed(self._names.get(body_of(name), {})) if it != name), "")

    def twins(self, name: str) -> list[str]:
        return [each for each in self._names.get(body_of(name), ()) if each != name]
