"""What a worker tells its node of the app's routines, given what the app's import has done."""

from typing import NamedTuple

from stoker.sandbox.pipe import Catalog, Traits
from stoker.workflow.app import App
from stoker.workflow.tooling import CLOSE, Routine


class Import(NamedTuple):
    drawn: str
    """What it has made that tenants may not share, if anything."""
    repeated: bool
    """Each worker runs some of it by itself, so a worker for each call would run it for each."""
    held: str
    """What it leaves that no fork can copy. Off Linux that is not known."""


def catalog(app: App, imported: Import) -> Catalog:
    routines = {
        version: {name: _traits(routine, imported) for name, routine in code.routines.items()}
        for version, code in app.versions().items()
    }
    if not imported.drawn or app.tenants_share_import:
        return Catalog(routines, code=app.code)
    return Catalog(
        routines,
        f"importing the app makes {imported.drawn}, which every tenant would have in common. Make "
        "it in a tool or an object, or declare App(..., tenants_share_import=True) if they may",
        code=app.code,
    )


def _traits(routine: Routine, imported: Import) -> Traits:
    plain = None if hasattr(routine.cls, "restore") else routine.cls
    return Traits(
        stateful=routine.cls is not None,
        shared=routine.shared,
        isolated=routine.isolated,
        restore_timeout_s=routine.restore_timeout_s,
        across_tenants=routine.across_tenants,
        rebuilt=plain is not None and not imported.repeated,
        refusal=_no_copy(plain, imported) if plain and imported.held and not routine.shared else "",
        keeping=routine.keeping,
        closes=hasattr(routine.cls, CLOSE),
    )


def _no_copy(cls: type, imported: Import) -> str:
    return (
        f"each call of {cls.__name__} starts in a copy of the imported app, but the import leaves "
        f"{imported.held}, which cannot be copied. Close or stop it before the import ends: a "
        "client stays connected after a request, so give the import a client of its own and "
        "`close()` that, and a database needs `close()` even after `with`. Or open or start it in "
        f"the tools and methods that use it, or give {cls.__name__} `snapshot` and `restore` and "
        "do so in its `__init__`"
    )
