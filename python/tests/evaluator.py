"""Lets the cases in ClientCases.java call this client. Each line is an expression and its arguments, in JSON."""
import json
import sys
import traceback
from typing import Any

import deltaforge

if __name__ == "__main__":
    names: dict[str, Any] = {"Client": deltaforge.Client}
    for line in sys.stdin:
        expression, names["args"] = json.loads(line)
        try:
            answer = {"value": eval(expression, names)}
        except deltaforge.DeltaForgeError as refusal:
            answer = {"code": refusal.code, "detail": refusal.detail}
        except Exception:
            answer = {"crash": traceback.format_exc()}
        print(json.dumps(answer, default=str), flush=True)
