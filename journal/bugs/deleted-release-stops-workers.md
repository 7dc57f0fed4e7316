# Deleting the old release stopped subprocesses, and the next forker

**Found by** a tester of deploys.

**How it showed.** Once the old virtual environment was gone, `subprocess` raised `FileNotFoundError` in shared tools. Once the working directory was
gone, a lost forker ended its host, or left its sandbox with no workers.

**Cause.** A shared worker started `sys.executable` to lead each child's group, and a stateful one started it on Stoker's `gate_main.py`. A forker asked
for the working directory.

**Fix.** Both use the base interpreter, and the gate's source is read when the forker starts. The first forker notes the working directory for the others.

**Tests.** `test_tools_start_programs_once_the_node_s_interpreter_is_gone`, `test_a_forker_is_replaced_once_the_working_directory_is_gone`.

**Cost.** None. A forker itself still needs the virtual environment, whose compiled libraries are not copied.
