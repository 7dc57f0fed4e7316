# The parts of a whole reply were merged

**Found by** a tester of the clients.

**How it showed.** Two neighbouring parts of an unstreamed reply became one, whose source was "a.pdfb.pdf". Two signatures were joined in the same way.

**Cause.** The code that joins a stream's pieces also ran over the items of one whole list.

**Fix.** One list is kept as it is. A stream is irregular, and asked for again, if it would join parts of one delta, two signatures, or a part with fields of its own. Such a server is paid twice.

**Test.** `test_neighbouring_parts_of_one_type_stay_apart`.
