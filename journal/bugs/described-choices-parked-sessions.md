# Describing a tool's parameter parked its sessions

**Who found it.** A tester of upgrades.

**How it showed.** A `Literal` parameter gained a description, and every session that had been offered the tool parked.

**Cause.** Pydantic then writes the schema in place of msgspec, and adds a `type` to the choices. The fingerprint covered that.

**Fix.** Under rules 5, a list of choices that has no type is given that of its values. Leaving the type out was tried first, but then adding choices to a text changed the fingerprint.

**Cost.** Earlier sessions keep the old fingerprint until they restart.

**Test.** `tests/workflow/test_changed_replays.py`.
