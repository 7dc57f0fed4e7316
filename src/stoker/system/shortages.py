"""Errors that mean only that the machine is short of something for the moment."""

import asyncio
import errno
import logging
from collections.abc import Awaitable, Callable

log = logging.getLogger(__name__)

_ERRNOS = (
    errno.EAGAIN, errno.ENOMEM, errno.ENOBUFS, errno.EMFILE, errno.ENFILE, errno.ETOOMANYREFS,
)  # fmt: skip
_RETRY_GAP_S = 1.0


def is_shortage(error: BaseException) -> bool:
    """Whether it is a lack of file descriptors, processes or memory, or was raised for one."""
    causes = error, error.__context__
    return any(isinstance(each, OSError) and each.errno in _ERRNOS for each in causes)


async def outlast_shortages(job: Callable[[], Awaitable[None]]) -> None:
    """Run the job, and start it again each time that a shortage ends it."""
    while True:
        try:
            return await job()
        except Exception as error:
            if not is_shortage(error):
                raise
            log.warning("trying again after a shortage", extra={"cause": str(error)})
        await asyncio.sleep(_RETRY_GAP_S)
