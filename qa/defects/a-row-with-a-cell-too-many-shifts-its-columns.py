#!/usr/bin/env python3
"""A row with more cells than the header passes if the surplus is empty. So one unquoted comma, in a row whose last
cell is empty, moves every later value one column on. Here the quantity 1 lands in the delete marker, and the record
is deleted. The control quotes the comma."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("long id, String name, int qty", "id"),
    "data.csv",
    clean='id,name,qty,deleted\n1,Nuts,7,\n2,"Bolts, large",1,\n3,Pins,4,\n',
    real="id,name,qty,deleted\n1,Nuts,7,\n2,Bolts, large,1,\n3,Pins,4,\n",
    cause="cells|columns|separator",
    count=3,
)
