"""Stands in for SGLang's compiled kernels, which it imports even where it uses plain PyTorch."""


def __getattr__(name):
    if name.startswith("__"):
        raise AttributeError(name)

    def missing(*args, **options):
        raise NotImplementedError(f"there is no kernel {name} here")

    return missing
