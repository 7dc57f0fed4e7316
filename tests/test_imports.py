"""The layers are checked by `lint-imports`. This checks within them."""

from graphlib import TopologicalSorter

import grimp


def test_no_modules_import_each_other_in_a_cycle_even_for_type_checking():
    graph = grimp.build_graph("stoker", exclude_type_checking_imports=False, cache_dir=None)
    imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}
    assert set(TopologicalSorter(imports).static_order()) == graph.modules
