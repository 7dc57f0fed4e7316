"""A port that was chosen for a node stays that node's while it is down."""

from stoker.cluster.configuration.layout import free_port
from stoker.net import ports


def test_a_chosen_port_is_below_those_that_the_kernel_gives_out():
    for _ in range(40):
        port = free_port()
        assert port < 32768
        ports.check_free("a node", f"{ports.LOOPBACK}:{port}")


def test_pools_share_no_port_once_its_minute_in_time_wait_is_over(monkeypatch):
    monkeypatch.setattr(ports, "_mark", lambda port: True)
    pools = [ports.PortPool() for _ in range(60)]
    taken = [pool.take() for pool in pools for _ in range(10)]
    assert len(set(taken)) == len(taken)


def test_a_port_is_kept_for_a_while_though_its_pool_has_gone():
    assert not ports._mark(ports.PortPool().take())
