"""Everything that one node may send to another."""

from stoker.protocol import direct, grace, moves, requests, standby, steps

Message = (
    steps.Run | steps.Done | steps.Drop | steps.Drops | steps.Need | steps.Returned
    | steps.Moved | steps.Texts | steps.Sync | steps.Holding | steps.Advise | steps.Discard
    | steps.Release | steps.Released | steps.Report | steps.Summarise | steps.Publish
    | moves.Offer | moves.OfferAnswer | requests.Forwarded | requests.Told | requests.Poke
    | requests.Chase | requests.Chased | steps.Trial | steps.Kept | steps.Fetch
    | direct.Homed | direct.Streamed | grace.Contact | grace.Counted | steps.Departed | steps.Noted
    | steps.Follow | requests.Pushed | standby.Copying | standby.Copied
)  # fmt: skip
