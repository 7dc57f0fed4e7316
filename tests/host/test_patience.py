from stoker.host.core.patience import REMEMBERED_S, Patience


def test_wrong_guesses_lengthen_the_wait_and_are_then_forgotten():
    patience = Patience(1.0)
    limits = []
    for now in (10, 10.1, 12, 14, 16, 18):
        patience.heard_after(60.0, now)
        limits.append(patience.limit_s(now))
    assert limits == [1, 1, 2, 4, 8, 8]
    assert patience.limit_s(18 + REMEMBERED_S) == 1


def test_silences_that_lengthen_raise_the_wait_before_one_is_taken_for_a_death():
    patience, now = Patience(1.0), 0.0
    for silent_s in (0.3, 0.6, 0.7, 1.1, 1.8, 3.0, 5.0):
        now += 2 + silent_s
        assert silent_s < patience.limit_s(now)
        patience.heard_after(silent_s, now)


def test_silences_well_within_the_wait_do_not_raise_it():
    patience = Patience(1.0)
    for now in range(0, 100, 2):
        patience.heard_after(0.6, now)
    assert patience.limit_s(100.0) <= 2.0
