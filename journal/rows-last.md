# Reading the rows last

An heir read and decoded every row of a shard before it served any session. Beside a million resting sessions on two hosts, a live one waited 18 s.
