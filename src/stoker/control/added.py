"""The model servers that were added while the cluster ran, and that are placed on this node."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import NamedTuple

from stoker.config import InstanceConfig
from stoker.context import NodeContext
from stoker.control.executors import ModelServer
from stoker.control.switchboard import Switchboard
from stoker.errors import ConfigError
from stoker.membership import Membership

OpenEngine = Callable[[InstanceConfig], ModelServer]


class _Carried(NamedTuple):
    config: InstanceConfig
    task: asyncio.Task[None]


class AddedEngines:
    def __init__(
        self,
        ctx: NodeContext,
        membership: Membership,
        board: Switchboard,
        open_engine: OpenEngine,
        drive: Callable[[str, ModelServer], Coroutine[None, None, None]],
    ) -> None:
        """`drive` serves an engine until it is cancelled."""
        self.carried: dict[str, _Carried] = {}
        self._ctx = ctx
        self._membership = membership
        self._board = board
        self._open_engine = open_engine
        self._drive = drive

    def review(self, tasks: asyncio.TaskGroup) -> None:
        """One with no placement is draining, and goes once its last result has been committed.
        One that is placed anew was given up for lost, and goes at once."""
        placements, me = self._membership.placements, self._ctx.node.name
        wanted = {name: each.config for name, each in placements.items() if each.node == me}
        for name, (config, task) in list(self.carried.items()):
            if task.done():
                del self.carried[name]
            elif wanted.get(name) != config and not task.cancelling():
                controller = self._board.controllers.get(name)
                if name in placements or not (controller and any(controller.steps())):
                    task.cancel()
        for name, config in wanted.items():
            if name not in self.carried and all(name != it.name for it in self._ctx.node.instances):
                self.carried[name] = _Carried(config, tasks.create_task(self._carry(config)))

    async def _carry(self, config: InstanceConfig) -> None:
        topic, engine = f"engine {config.name}", None
        try:
            engine = self._open_engine(config)
            await self._drive(config.name, engine)
        except ConfigError as error:  # Such as a key that this node's environment lacks.
            self._ctx.warnings[topic] = f"{self._ctx.node.name} cannot use {error}."
            await asyncio.Event().wait()
        except Exception:  # Were the node to end, the server would go on to end the next.
            self._ctx.errors.report(f"opening {config.name}", "that server is not used")
            await asyncio.Event().wait()
        finally:
            self._ctx.warnings.pop(topic, None)
            if engine is not None:
                await engine.close()
