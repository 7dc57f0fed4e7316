# Empty reasoning counted as progress

**Found by** a tester of the model adapters.

**How it showed.** A hung request whose proxy sent `"reasoning_content": ""` each second was never copied.

**Cause.** That empty field is kept, for DeepSeek, and each kept piece counted as progress.

**Fix.** A piece is progress only if it says something, and differs from the one before.

**Test.** `test_only_text_is_passed_on_and_other_pieces_count_as_progress`.

**Cost.** None.
