# A cut tool call ran with its defaults

**Who found it.** A tester of the clients, with a real vLLM 0.36.

**How it showed.** `max_tokens` cut a reply just after a tool's name. The tool ran with its default path, "everything", in the manual's loop and in all three frameworks. One token later it would not have run.

**Cause.** The arguments were empty, and every reader takes that for `{}`. Only malformed JSON had kept other cut calls from running.

The same mistake was elsewhere. Published parsers for Qwen3-Coder accept a parameter that the text's end has cut, so such a call arrives as good JSON with a shorter value. We read that in their source, and did not run one.

**Fix.** The last call of a cut reply never has arguments that can be read, unless its tool takes none. Empty ones become `{`. For a workflow, a JSON object gets ` [cut short]` behind it. That is added and not taken away, so that what a stream has shown stays a beginning of the reply. Only new replies change, so journals replay as they ran.

**Cost.** A whole call that was the very last thing before the limit is not run. A gateway client gets a closed call as its engine wrote it, with the finish reason `length`, just as it would without Stoker.

**Test.** `test_the_last_call_of_a_cut_reply_cannot_be_run_with_a_part_of_its_arguments`.
