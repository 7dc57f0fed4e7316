"""What validators made of a value, stored as its difference from the JSON that they were given."""

from typing import Any

import zstandard

from stoker.errors import BadRequest

_WHOLE_BYTES_MAX = 4096
_WINDOW_BITS_MAX = 27


def between(given: bytes, made: bytes) -> bytes:
    if len(made) <= _WHOLE_BYTES_MAX:
        return made
    bits = min((len(given) + len(made)).bit_length(), _WINDOW_BITS_MAX)
    tuning = zstandard.ZstdCompressionParameters.from_level(1, window_log=bits, hash_log=bits - 3)
    return zstandard.ZstdCompressor(dict_data=_base(given), compression_params=tuning).compress(
        made
    )


def apply(given: bytes, difference: bytes) -> bytes:
    if not difference.startswith(zstandard.FRAME_HEADER):
        return difference
    try:
        return zstandard.ZstdDecompressor(_base(given)).decompress(difference)
    except zstandard.ZstdError as error:
        raise BadRequest(f"a saved value is now read from other JSON: {error}") from None


def _base(given: bytes) -> Any:
    return zstandard.ZstdCompressionDict(given, zstandard.DICT_TYPE_RAWCONTENT)
