# Pinning dropped import hooks, and still let releases mix

**Found by** a tester of deploys.

**How it showed.** With `beartype_this_package()`, `double("21")` answered `"2121"` where plain Python refuses it. And a late import still mixed
two releases if the app had changed `sys.path`, was an editable install, or listed its plug-ins with `pkgutil`.

**Cause.** Pinning sat above Python's import system: it replaced the spec that a finder gave, and so its loader, and it applied only to folders that
were on `sys.path` before the app's import.

**Fix.** It now sits below. Finders and loaders run unchanged, and only their view of files is changed: the `stat` of a deleted file, a folder's
listing, and the bytes of a source file. A file that differs from its copy has no usable bytecode. Copies are taken again once the app is loaded, and
a package is copied whole when it is first imported from, whoever found it. `pkgutil` and `linecache` get the same view. The saving of objects reads
source through `linecache`, so it too had been reading the new release.

**Tests.** `sandbox/test_deploys.py`: `test_an_app_s_own_loader_is_used`, `test_code_outside_the_app_s_folder_is_kept_too`,
`test_a_package_keeps_the_modules_that_it_had`, `test_a_release_is_not_taken_for_a_tool_s_work`.

**Cost.** It uses two private names of `importlib`, `_path_stat` and `FileFinder._fill_cache`.

**Options that lost.** A path hook for deleted folders, as before, would bypass the app's own hook. Changing `_fill_cache` alone does nothing for a
deleted folder, since Python gives that the time -1, which is also a new finder's, and so never fills the cache.
