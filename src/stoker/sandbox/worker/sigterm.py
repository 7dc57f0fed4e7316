"""A worker disregards SIGTERM, since its node decides when it stops. Its children must not."""

import os
import signal
import threading

_forking = threading.local()


def disregard() -> None:
    """A handler, unlike SIG_IGN, ends at an `exec`. A fork inherits it, and so would lose a signal
    that came before it could drop the handler. The signal is blocked until then."""
    signal.signal(signal.SIGTERM, _do_nothing)
    os.register_at_fork(before=_block, after_in_parent=_unblock, after_in_child=_heed)


def _do_nothing(*_: object) -> None:
    pass


def _block() -> None:
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _unblock() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _heed() -> None:
    if signal.getsignal(signal.SIGTERM) is _do_nothing:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _unblock()
