"""The three levels, put together."""

from stoker.config import SANDBOX_POOL
from stoker.policy.default.dispatcher import HostDispatcher
from stoker.policy.default.models import ModelScheduler
from stoker.policy.default.planner import GlobalPlanner
from stoker.policy.default.sandboxes import SandboxScheduler
from stoker.policy.interface import Dispatcher, Planner, Scheduler, Setting
from stoker.policy.scaled import scaled
from stoker.protocol.signals import Instance


class TwoLevelPolicy:
    def dispatcher(self, setting: Setting) -> Dispatcher:
        return scaled(HostDispatcher(setting), setting.speed)

    def scheduler(self, instance: Instance, setting: Setting) -> Scheduler:
        kind = SandboxScheduler if instance.pool == SANDBOX_POOL else ModelScheduler
        return scaled(kind(instance, setting), setting.speed)

    def planner(self, setting: Setting) -> Planner:
        return scaled(GlobalPlanner(setting), setting.speed)


POLICY = TwoLevelPolicy()
