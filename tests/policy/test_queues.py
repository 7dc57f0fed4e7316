from hypothesis import given
from hypothesis import strategies as st

from stoker.policy.queues import KeyedHeap

EVENTS = st.tuples(
    st.sampled_from(["put", "put", "discard", "pop"]), st.integers(0, 5), st.integers(0, 3)
)


@given(st.lists(EVENTS, max_size=300))
def test_the_heap_agrees_with_a_sorted_list(events):
    heap, naive = KeyedHeap(), {}
    for order, (action, item, key) in enumerate(events):
        if action == "put":
            heap.put(item, key)
            naive[item] = (key, order)
        elif action == "discard":
            assert heap.discard(item) == (naive.pop(item, None) is not None)
        elif naive:
            first = min(naive, key=naive.get)
            assert heap.peek() == (naive.pop(first)[0], first)
            assert heap.pop() == first
        assert sorted(heap) == sorted(naive)


def test_new_keys_do_not_grow_it():
    heap = KeyedHeap()
    for key in range(10_000):
        heap.put("item", key)
    assert len(heap._heap) < 100
