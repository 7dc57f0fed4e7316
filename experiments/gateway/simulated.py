"""`--peer gateway` on the virtual clock, with no HTTP. It takes the arguments of `stoker bench`:

python experiments/gateway/simulated.py stock --scale 0.04 --policy aware --out DIR
"""

import asyncio
import json
import sys
from types import SimpleNamespace

from stoker import sim
from stoker.bench.kit import MODEL_POOL
from stoker.bench.peers.driver import Driver
from stoker.bench.peers.gateway import Gateway
from stoker.bench.staging import simulated
from stoker.cli.main import main
from stoker.errors import Refused
from stoker.gateway import agent
from stoker.gateway.bodies import read_request
from stoker.protocol.direct import DirectCall

run = SimpleNamespace()


class Cluster(sim.SimCluster):
    def __init__(self, config, app, *rest, **options):
        super().__init__(config, agent.app, *rest, **options)
        run.cluster = self


class Direct(Driver):
    def __init__(self, client, kit):
        super().__init__(Gateway(run.job.scenario, 1.0), None, [""], kit)

    async def complete(self, router, caller, messages):
        body = b'{"model":"%b","messages":[%b]}' % (MODEL_POOL.encode(), b",".join(messages))
        chat, hosts = read_request(body), list(run.cluster.hosts)
        call = DirectCall(
            "default", str(caller.session), caller.agent, chat.pool, chat.messages, chat.options,
            chat.replies, chat.turn_from, None,
        )  # fmt: skip
        host = run.cluster.running[hosts[caller.session % len(hosts)]]
        while True:
            try:
                context = host.process.context.copy()
                result = await asyncio.create_task(host.node.direct.call(call), context=context)
            except Refused as refusal:
                await asyncio.sleep(refusal.retry_after_s)
            else:
                return json.loads(result.value)["content"]


def simulate(job, *rest, plain=simulated.simulate):
    run.job = job
    return plain(job, *rest)


if __name__ == "__main__":
    sim.SimCluster, simulated.StokerService, simulated.simulate = Cluster, Direct, simulate
    sys.argv[1:1] = ["bench", "--sim"]
    main()
