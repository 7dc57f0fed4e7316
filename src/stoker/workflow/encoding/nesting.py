"""How deep JSON is nested, found without parsing it."""

_ALL_BUT_STRUCTURE = bytes(set(range(256)) - set(b'"[]{}'))
_BRACES_AS_BRACKETS = bytes.maketrans(b"{}", b"[]")


def nests_deeper(json: bytes, levels: int) -> bool:
    """Strips valid JSON to its brackets, then peels off the innermost pairs, all at C speed."""
    if json.count(b"[") + json.count(b"{") <= levels:
        return False
    unescaped = json.replace(b"\\\\", b"").replace(b'\\"', b"")
    structure = unescaped.translate(_BRACES_AS_BRACKETS, _ALL_BUT_STRUCTURE).replace(b'""', b"")
    brackets = b"".join(structure.split(b'"')[::2])
    for _ in range(levels):
        brackets = brackets.replace(b"[]", b"")
    return bool(brackets)
