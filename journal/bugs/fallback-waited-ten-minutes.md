# A fallback with no timeout waited ten minutes

**Who found it.** A tester of the fix that lets calls wait for a sound server.

**How it showed.** `FallbackModel` used its second model after 600 s if the first pool answered 500. Release 0.5.0 did so at once.

**Cause.** The only limit was a timer in the agent. It covers the reply too, so it cannot be short.

**Fix.** A call says that it has a fallback (`Call.has_fallback`). The host, which knows why the call waits, fails it after 5 s with no server, or of refusals. The failure is an ordinary entry of the journal, so sessions of any rules get it.

**What lost.** A shorter timer would have failed long replies and queued calls.

**Cost.** A restart of over 5 s sends calls to the fallback, as it does outside Stoker.

**Test.** `tests/integrations/test_fallbacks.py`. It replaces an expected failure that stubbed out the host, and so could not see this fix.

**It broke something.** A tester found that a `FallbackModel` whose `fallback_on` leaves out `ModelAPIError` now failed its run after 5 s, where it used to wait. My first mend looked only at the classes in `fallback_on`, so a function there never fired. The failure is now shown to `fallback_on`, and if that declines it, the call is made again and waits. A function that accepts it so sees it twice.

**Elsewhere.** LangChain's `with_fallbacks` and `ModelFallbackMiddleware` never fired for a server that fails everything. They now mark their calls too. My first mark was in a run's metadata. Testers found that it replaced a runnable's own metadata, and that it outlived a stream's first chunk, after which LangChain uses no fallback. It is now a context variable, which that chunk clears.
