"""From a run's records to its violations and figures. Sessions are analysed apart, in parallel."""
