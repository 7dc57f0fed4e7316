# A parked session's unsaved work went with its host

**Who found it.** A tester of the core.

**How it showed.** A workspace's command timed out, its agent parked before the save, and the host restarted. After the resume, the command's files were gone, though the sandbox was sound.

**Cause.** Only the host's memory said that the sandbox held something unsaved.

**Fix.** If a session is parked when a host takes it over, or parks in that replay, its sandbox is taken to hold unsaved work. A resume starts the hold anew, so that the replay has time to reach the save. Nothing more is stored.

**Cost.** Such a session keeps its sandbox for up to 30 minutes after each takeover, and can hold a drain for a minute.

**Test.** `test_a_parked_session_saves_when_it_is_resumed`.
