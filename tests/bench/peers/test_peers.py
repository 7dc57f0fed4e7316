from importlib.util import find_spec

import pytest

from stoker.bench.harness import run_job
from stoker.bench.peers import NAMES
from stoker.bench.runs import make_job
from stoker.errors import ConfigError
from tests.bench.tiny import TINY

PACKAGES = {"sglang": "sglang_router", "smg": "smg", "vllm": "vllm_router", "gateway": "stoker"}
LANE_KEYS = "prefill_tokens_per_s = 1000\ndecode_ms_per_token = 10"
BATCHED_KEYS = """
engine = "batched"
step_ms = 10
decode_ms_per_running = 0.1
decode_ms_per_k_context = 0.01
prefill_ms_per_k = 500
prefill_ms_per_k_per_k = 10
host_cache_tokens = 400_000
"""
ENGINES = {"lane": LANE_KEYS, "batched": BATCHED_KEYS}


def play(folder, peer, *sets, engine="lane"):
    (folder / "tiny.toml").write_text(TINY.replace(LANE_KEYS, ENGINES[engine]))
    sets = ["run.measure_s=4", "load.think_s=0.5", "kinds.0.depends_share=0.5", *sets]
    job = make_job(str(folder / "tiny.toml"), sets, peer=peer, speed=2)
    return run_job(job, folder / "out", lambda line: None, False)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("peer", NAMES)
def test_a_peer_gives_the_right_answers(tmp_path, etcd, peer, engine):
    if not find_spec(PACKAGES[peer.partition("-")[0]]):
        pytest.skip("needs the `bench` extra")
    report = play(tmp_path, peer, engine=engine)
    assert report["turns"]["finished"] == report["turns"]["asked"] >= 4
    assert not any(report["violations"].values())


def test_an_unknown_option_is_named(tmp_path):
    with pytest.raises(ConfigError, match="no colour"):
        play(tmp_path, "sglang", "cluster.peer_options.colour=1")
