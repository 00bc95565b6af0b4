#!/usr/bin/env python3
"""Spark 2, and later ones with `datetimeRebaseModeInWrite=LEGACY`, write dates and times before 1582 in the Julian calendar, and say so in the footer. `submit`
ignores that: the common placeholder 0001-01-01 becomes 0000-12-30, with exit 0. Both files were written by Spark 4.3.0 from the same rows, and Spark reads both
back alike. The control was written with CORRECTED. A refusal would be right too."""
from common import *
import base64, gzip

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
CORRECTED = """
H4sICCwdPmsCA3BhcnQtMDAwMDAtZTc4NGY1YjgtNDVhNC00NWQyLTgxMjAtZDE0ZGI4YTEyOTg1LWMwMDAucGFycXVldACVU0GL00AUnqSx5FBBYWdIoIcSaNyFOjRN3XZLKHhblqUsHvYiItNmug
aTNpukylIKCnvyLOJNPO3Ru0cPwl7Xu/gTpLAI4rK+SWLbRVHMC8x733vf9968kL279yyMcAXs1bsXz5UyViBUsYoWj5SfgN8AO51/Prm+UvaxeH6J+xeXgGhg37+9Py06WMYKUJ6dbO/cQujtG0Ow
FbDz+cU8baLkTQr6TVnXFu3AXfSTdQKASCuiCRxpnwwuExX3CEq9fdzNvTMJN0jG3d0uxSGLHj+MB494wHARBqgiTfZcyIJTcNlRtbTri+qiSLAEEUUv646JYEC9ilRdVGNASY/0TNVZzrYcmKD1P6
AwCxZXlpEDJV9lvEaOZdxFQlrOpEX/VLtLuua+k10uuylorkRXtY4LoPVBxjTVKupVVdHF7KlUSELzTDJfSmWttLr8qxHI/yWL9Fr6eeTsk2VdXxcwQeSHRBRThWNNVGnaODqgLGSwX5qumj7hUeyN
R9q1JrVpHWkbv1XEhz4F53DCExqNn9KAJ8xlCdM+SVMjOQq50THiJJoMEqNmDD3uu7HRuT81RiwQKc8FOC/zx6MDiEYT32d9H5Ah82NeM35JGp3pbFZbUGHdSy7k+X9wWbKkJl7A44QF4T/5D2ZI28
kvezuIKvl2Kha1WtSqrPcnnu9WWm3Wdu2GXef9Zmtzy+1v2S6/M2wMG9xq25v2oN4cMN62NnSnjFD2oi8yQnvw6/4E4bBL9b8DAAA="""
LEGACY = """
H4sICC8dPmsCA3BhcnQtMDAwMDAtM2U3MDVlZmItYTYzOS00MTk3LWFlZDMtODdmZDg1MzliZDZlLWMwMDAucGFycXVldACVVFtrE0EUnt2sYcE8KHSGWVhoWMjaQlxyMzdCQBSppYQisQ9ekEl2Eo
ObZJvdKCEEFPrks4g++eiDD0J/gvgLKv4NkUJ90VrP7MYkJVoxJzDn8p3vnPkGdvvqrTRGOA728v3zZ4qOFQhVrKLZT5qekL8A9v3L65/qAuxj9OhktXF8AhkKtv/t8/75CpaxAi1P325sXkLo3RtD
dCtgR4fHh8EQZTokol2UNTobB+5snqwRSIiyIobAEcwJ0zpRcY2gwNvB1al3IOEMCXu3NmKeywaPHnjNh7zLcBQWSCAqd2yoghOx2SgR23IEOioKzEdE0XStYiJYUEsgVRNoDFlSIzVTrcx3my9M0N
ofsrALFleWUQUgX2W8QvZkXEWCWg6pxfyAu0qq5k4lvFx4U+BciE5z7UWA64OMrYArqiVURRO7B1Qucc0DyXwh6TS2KP7pCOjPqCItGTyPHD5ZOPVVBBNEfkhEMVU4VgB1j2r9QdtiLgN9rUBqy+90
+Z1+j9PI7fo1RPUlgMPbrDm6WauX8hT0okuAx3zgdfo9ei5nZa0UoutLCG/XscDZHXLfGvSfWF3uM5v5jH6SxoY/crlRNjx/MGz6RtJodbhje0b57tjosa4odWxIT2FOv9eGqDd0HNZwINNijseTxm
9KozyeTJKzVniweS/U+X/0Mn/eKlTyfNZ1/9l/f4Lo6l9EvA4L1IFJ6Lg5FeRydxCfKhhPW+mClY6vNYYdx44XiqxoZzPZFG/kCvmS3ShlbX6llWlleLqYzWebqVyT8WJ6XavoCIV/dCOC0DZ8IH4B
NUJ2ziUEAAA="""
ROWS = [dict(id=0, day="0001-01-01", at="1500-06-15T12:00:00Z"), dict(id=1, day="1500-06-15", at="1500-06-15T12:00:00Z")]
jar = build("Days", 'record Row(long id, java.time.LocalDate day, java.time.Instant at) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def load(store, file):
    df("init", store, "--pipeline", "Days", "--jar", jar, "--partitions", "1")
    open("rows.parquet", "wb").write(gzip.decompress(base64.b64decode(file)))
    if attempt("submit", store, "rows.parquet").returncode:
        return None
    df("run", store)
    return sorted(rows(store, "t"), key=lambda row: row["id"])


if load("control", CORRECTED) != ROWS:
    broken("the control failed")
got = load("store", LEGACY)
verdict(got not in (None, ROWS), f"{ROWS} was accepted as {got}")
