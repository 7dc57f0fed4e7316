"""The three parts of `aware`, put together."""

from stoker.config import SANDBOX_POOL
from stoker.policy.aware.dispatcher import AwareDispatcher
from stoker.policy.aware.governor import Governor
from stoker.policy.aware.models import ModelScheduler
from stoker.policy.aware.sandboxes import SandboxScheduler
from stoker.policy.interface import Dispatcher, Planner, Scheduler, Setting
from stoker.protocol.signals import Instance


class Aware:
    def dispatcher(self, setting: Setting) -> Dispatcher:
        return AwareDispatcher(setting)

    def scheduler(self, instance: Instance, setting: Setting) -> Scheduler:
        if instance.pool == SANDBOX_POOL:
            return SandboxScheduler(instance, setting)
        return ModelScheduler(instance, setting)

    def planner(self, setting: Setting) -> Planner:
        return Governor(setting)


AWARE = Aware()
