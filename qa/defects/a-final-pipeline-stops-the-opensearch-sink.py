"""An index template has a final pipeline that reads a field of every row. The sink now first writes each key as a
document without fields, and `pipeline: _none` does not turn a final pipeline off. So no row is ever loaded."""
from fix1618_lib import judge_template

judge_template({"index.default_pipeline": "lower"}, {"index.final_pipeline": "lower"})
