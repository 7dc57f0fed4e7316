"""An operator's side of adding and retiring cells: changing the plan, and watching shards follow.

The hosts do the moving, so a command may be interrupted, and repeated.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from functools import partial
from itertools import chain
from typing import NamedTuple

from stoker.cluster.data.admission import admit, mixed
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.retirement import close_cell, dismiss, dismiss_lost, hand_over_usage
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.config import SANDBOX_POOL, ClusterConfig
from stoker.errors import ConfigError, Conflict, Unavailable
from stoker.host.cluster.atlas import Atlas, retired_in
from stoker.host.cluster.standing import RETIREMENT_KEY, id_of, id_setting
from stoker.host.moving.intents import INTENTS, live_intents
from stoker.host.moving.plan import PLAN_KEY, PLAN_SETTING, CellPlan, rebalance
from stoker.host.moving.target import TROUBLES
from stoker.host.storage.records import HEADS, Head
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Range, read_key
from stoker.ledger.retry import with_retries
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import Membership
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.protocol.sharding import born_in

POLL_S, ANSWER_S = 1.0, 5.0
_UNSET = TableEntry(0, b"")
HAND_OVER_S = 30.0
SETTLE_S = 3.0
"""For the hosts of an emptied cell to write their last bills."""


class Cell(NamedTuple):
    """A cell, as its own ledger shows it."""

    shards: set[int]
    leaving: dict[int, int]
    """The cell that each of its shards is going to, if it is sealed or about to be."""
    plan: TableEntry
    atlas: dict[str, TableEntry]
    troubles: set[str]
    closed: bool
    """Its retirement has begun, so it takes no shards unless it is added again."""
    cluster: bytes | None
    id: bytes
    admitted: dict[int, TableEntry]
    """What it knows of the id of each cell."""


class Survey(NamedTuple):
    cells: dict[int, Cell]
    """The cells that are part of the cluster, and have answered."""
    silent: list[int]
    retired: set[int]
    plan: CellPlan | None

    def misplaced(self) -> int:
        """Shards that have yet to move, or whose old cell has yet to let go of them."""
        planned = list(enumerate(self.plan.cells if self.plan else ()))
        away = {
            n for n, cell in planned if cell not in self.cells or n not in self.cells[cell].shards
        }
        return len(away.union(*(cell.leaving for cell in self.cells.values())))


async def _store_plan(ledger: Ledger, cell: int, entry: TableEntry) -> None:
    """Of a plan that gives a cell shards and that cell's retirement, only the first lands."""
    while True:
        found = dict(chain(*await ledger.read([Range.key(PLAN_KEY), Range.key(RETIREMENT_KEY)])))
        if RETIREMENT_KEY in found and cell in stored.decode(entry.value, CellPlan).cells:
            raise Conflict(f"cell {cell} is being retired. `stoker cell add` takes it back")
        if PLAN_KEY in found and stored.decode(found[PLAN_KEY], TableEntry) >= entry:
            return
        plan, retirement = (Guard(key, found.get(key)) for key in (PLAN_KEY, RETIREMENT_KEY))
        settings = Membership(ledger, secrets.token_hex(6)).settings
        await settings.put_if(plan, {PLAN_SETTING: entry}, retirement)


def _require_answers(survey: Survey) -> None:
    for cell in survey.silent:
        raise Unavailable(f"the ledger of cell {cell} does not answer, so nothing was changed")


def _require_one_cluster(cells: Mapping[int, Cell]) -> None:
    first = next((cell.cluster for cell in cells.values() if cell.cluster), None)
    for number, cell in cells.items():
        if cell.cluster not in (None, first):
            raise mixed(number, "belongs to another cluster than the cells before it")
    for number, cell in cells.items():
        if max(it.admitted[number] for it in cells.values()).value not in (b"", cell.id):
            raise mixed(number, "is that of a retired cell, whose number another cell now has")


class CellAdmin:
    def __init__(self, config: ClusterConfig, ledgers: Mapping[int, Ledger]) -> None:
        self.config = config
        self._ledgers = ledgers

    @classmethod
    @asynccontextmanager
    async def of(cls, config: ClusterConfig) -> AsyncIterator["CellAdmin"]:
        if not config.ledgers:
            raise ConfigError("`stoker dev` runs one cell only")
        async with open_ledgers(config) as ledgers:
            yield cls(config, dict(zip(config.cells, ledgers, strict=True)))

    async def add(self, cell: int, capacity: float | None) -> None:
        self._require_known(cell)
        await admit(self.config, self._ledgers, cell)
        await self.replan({cell: capacity})

    async def replan(self, changes: Mapping[int, float | None]) -> None:
        """A capacity of None goes back to the file's."""
        survey = await self._whole_survey()
        for cell in sorted(changes.keys() - survey.cells.keys()):
            self._require_known(cell)
            raise ConfigError(f"cell {cell} is not part of the cluster: see `stoker cell add`")
        merged = {**(survey.plan.capacities if survey.plan else {}), **changes}
        given = {cell: it for cell, it in merged.items() if it is not None and cell in survey.cells}
        capacities = {cell: given.get(cell, self.capacity(cell)) for cell in survey.cells}
        for cell in (number for number, it in survey.cells.items() if it.closed):
            if changes.get(cell, 0) != 0:
                raise Conflict(f"cell {cell} is being retired. `stoker cell add` takes it back")
            capacities[cell] = 0
        if not any(capacities.values()):
            raise ConfigError("that would leave no cell to hold the sessions")
        places = {n: number for number, cell in survey.cells.items() for n in cell.shards}
        before = survey.plan.cells if survey.plan else ()
        now = [places[n] if n in places else before[n] for n in range(self.config.shards)]
        plan = stored.encode(CellPlan(rebalance(now, capacities), given))
        entry = TableEntry(1 + max(cell.plan.at_us for cell in survey.cells.values()), plan)
        # Those that had no share come first, since their retirement may yet refuse this plan.
        for cell in sorted(survey.cells, key=before.__contains__):
            await with_retries(partial(_store_plan, self._ledgers[cell], cell, entry))

    def capacity(self, cell: int) -> int:
        """Count the cell's model servers, or all its instances if some cell has no model server."""
        instances = {it: self.config.of_cell(it).instances for it in self.config.cells}
        servers = {n: sum(it.pool != SANDBOX_POOL for it in its) for n, its in instances.items()}
        return servers[cell] if all(servers.values()) else len(instances[cell])

    async def wait(self, say: Callable[[str], None]) -> Survey:
        """Wait until every shard is where the plan puts it."""
        said = set[str]()
        while left := (survey := await self.survey()).misplaced() or len(survey.silent):
            lines = {f"The ledger of cell {cell} does not answer." for cell in survey.silent}
            lines = lines or {f"{left:,} shards have yet to move."}
            lines.update(*(cell.troubles for cell in survey.cells.values()))
            for line in sorted(lines - said):
                say(line)
            said = lines
            await asyncio.sleep(POLL_S)
        return survey

    async def retire(self, cell: int, say: Callable[[str], None]) -> None:
        if cell in (survey := await self.survey()).retired:
            if (
                isinstance(found := cell in self._ledgers and await self._look(cell), Cell)
                and found.shards
            ):
                raise Conflict(f"cell {cell} still has shards: add it, and then retire it again")
            return
        if cell in self._ledgers and cell not in (*survey.cells, *survey.silent):
            return await self._retire_lost(cell, say)
        await self.replan({cell: 0})
        await self.wait(say)
        await asyncio.sleep(SETTLE_S)
        survey = await self.wait(say)
        if cell in survey.retired:  # Another command has finished the work.
            return
        if survey.plan is None or cell in survey.plan.cells:
            raise Conflict(f"another command has given cell {cell} shards again, so it stays")
        ledger, heir = self._ledgers[cell], self._ledgers[min(survey.plan.cells)]
        live = {each: self._ledgers[each] for each in survey.cells}
        retirement = await with_retries(partial(close_cell, live, cell, survey.cells[cell].plan))
        await with_retries(partial(hand_over_usage, ledger, cell, heir, retirement), HAND_OVER_S)
        others = [each for each in live.values() if each is not ledger]
        await with_retries(partial(dismiss, ledger, cell, others, retirement))

    async def _retire_lost(self, cell: int, say: Callable[[str], None]) -> None:
        """Its ledger is empty. That costs no session if the other cells hold every shard."""
        survey = await self.survey()
        if not any(str(cell) in other.atlas for other in survey.cells.values()):
            raise ConfigError(f"cell {cell} is not part of the cluster: see `stoker cell add`")
        held = set[int]().union(*(other.shards for other in survey.cells.values()))
        _require_answers(survey)
        if len(held) < self.config.shards or survey.misplaced():
            raise mixed(cell, "is empty, and this cluster kept sessions there")
        await with_retries(partial(dismiss_lost, cell, [self._ledgers[n] for n in survey.cells]))
        say(f"The ledger of cell {cell} is empty, so the usage that it had counted is lost.")

    async def survey(self) -> Survey:
        looks = await asyncio.gather(*map(self._look, self._ledgers))
        found = dict(zip(self._ledgers, looks, strict=True))
        cells = {number: cell for number, cell in found.items() if isinstance(cell, Cell)}
        retired = retired_in(cell.atlas for cell in cells.values())
        cells = {number: cell for number, cell in cells.items() if number not in retired}
        _require_one_cluster(cells)
        silent = [n for n, it in found.items() if isinstance(it, Unavailable) and n not in retired]
        newest = max((cell.plan for cell in cells.values()), default=_UNSET).value
        return Survey(cells, silent, retired, stored.decode(newest, CellPlan) if newest else None)

    async def _look(self, cell: int) -> Cell | Unavailable | None:
        """Read a cell's state. None if the cell has not been added."""
        try:
            return await with_retries(partial(self._read, cell), ANSWER_S)
        except LedgerUnavailable as error:
            return error

    async def _read(self, cell: int) -> Cell | None:
        ledger = self._ledgers[cell]
        spans = [Range.key(SHAPE_KEY), Range.prefix(HEADS), Range.prefix(TROUBLES)]
        stamp, found, troubles, intents = await ledger.read([*spans, Range.prefix(INTENTS)])
        if not stamp:
            return None
        (shape := stored.decode(stamp[0][1], Shape)).require(self.config.shards, cell)
        await (membership := Membership(ledger, "")).refresh()
        await (atlas := Atlas(ledger)).refresh()
        heads = dict.fromkeys(born_in(cell, shape.ledgers, shape.shards), Head(0, "", 0))
        heads |= {int(key[len(HEADS) :]): stored.decode(value, Head) for key, value in found}
        said = dict(stored.decode(value, tuple[str, str]) for _, value in troubles)
        return Cell(
            {shard for shard, head in heads.items() if head.state == "open"},
            {shard: head.cell or 0 for shard, head in heads.items() if head.state == "sealed"}
            | dict(live_intents(intents, heads)),
            membership.settings.entries.get(PLAN_SETTING, _UNSET),
            atlas.table.entries,
            {said[head.owner] for head in heads.values() if said.get(head.owner)},
            await read_key(ledger, RETIREMENT_KEY) is not None,
            await read_key(ledger, IDENTITY_KEY),
            await id_of(ledger),
            {n: membership.settings.entries.get(id_setting(n), _UNSET) for n in self._ledgers},
        )

    async def _whole_survey(self) -> Survey:
        survey = await self.survey()
        _require_answers(survey)
        held = sum(len(cell.shards) for cell in survey.cells.values())
        if set(survey.plan.cells) - {*survey.cells} if survey.plan else held < self.config.shards:
            raise ConfigError("some shards are in none of the file's cells: use one that has all")
        return survey

    def _require_known(self, cell: int) -> None:
        if cell not in self._ledgers:
            raise ConfigError(f"the file has no cell {cell}: `stoker cell init` adds its tables")
