# A stopped tool call broke its chat

An agent that was stopped while a tool ran left the model's call in its chat with no result. A strict server then refused every later request of that chat.

Mending the loop in `chat.ask` was not enough: an agent's own loop, a copy, a cut and a stopped LangGraph graph all leave the same gap. So the chat itself fills it (`workflow/tool_results.py`), with a result that says that the call may or may not have taken effect. That changes what is sent and so the fingerprints, and applies from rules 6. The gateway's threads are exempt, since a client's messages must reach the server as they are.

Two first versions were wrong.

- The first filled the gap for good as soon as any other message followed. But a real result may come after other messages, such as the picture for an earlier result, and the call then had two.
- The second filled it only when the model was next asked. That shifted the messages after the gap, so a position that the agent had taken meanwhile cut the chat in the wrong place.

Now the gap is filled at once, and a real result that comes before the next reply takes its filler out.
