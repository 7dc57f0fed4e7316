from stoker.host.patience import REMEMBERED_S, Patience


def test_wrong_guesses_lengthen_the_wait_and_are_then_forgotten():
    patience = Patience(1.0)
    limits = []
    for now in (10, 10.1, 12, 14, 16, 18):
        patience.came_back(now)
        limits.append(patience.limit_s(now))
    assert limits == [1, 1, 2, 4, 8, 8]
    assert patience.limit_s(18 + REMEMBERED_S) == 1
