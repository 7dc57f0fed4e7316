from stoker.cluster.garbage import FullCollections


def test_a_small_heap_is_collected_as_it_grows():
    full = FullCollections()
    assert not full.due(10_000)
    assert full.due(60_000)
    full.live_blocks = 60_000
    assert not full.due(100_000)
    assert full.due(120_000)


def test_a_large_heap_is_left_alone_until_it_has_grown_a_great_deal():
    full = FullCollections()
    full.live_blocks = 100_000
    assert not full.due(8_000_000)
    assert full.due(17_000_000)
    full.live_blocks = 40_000_000
    assert not full.due(57_000_000)
    assert full.due(61_000_000)
