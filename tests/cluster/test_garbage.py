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


def test_growth_that_comes_with_more_work_is_not_taken_for_garbage():
    full = FullCollections()
    assert not any(full.due(work * 800, work) for work in range(1000, 60_000, 1000))
    assert not full.due(60_000_000, 59_000)
    assert full.due(80_000_000, 59_000)
