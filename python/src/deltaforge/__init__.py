"""A client for DeltaForge's servers."""
from ._client import Client, Page, Position, Step
from ._servers import DeltaForgeError

__all__ = ["Client", "DeltaForgeError", "Page", "Position", "Step"]
