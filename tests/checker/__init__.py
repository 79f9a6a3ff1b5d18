"""Black-box history checker for the promises of sparsefs. See docs/verification.md."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "python"))  # For the package `sparsefs`.
