"""LangChain gives a schema with no title a random name, which a replay would not repeat."""

from contextlib import suppress
from functools import wraps
from importlib import import_module
from typing import Any

from xxhash import xxh3_64_hexdigest


def name_schemas_by_content() -> None:
    with suppress(ImportError, AttributeError):  # A graph needs only LangChain's core.
        spec = import_module("langchain.agents.structured_output")._SchemaSpec

        @wraps(plain := spec.__init__)
        def init(self: Any, schema: Any, **options: Any) -> None:
            if isinstance(schema, dict) and "title" not in schema and not options.get("name"):
                digest = xxh3_64_hexdigest(ascii(schema).encode())
                options["name"] = f"response_format_{digest[:4]}"
            plain(self, schema, **options)

        spec.__init__ = init
