#!/usr/bin/python3
"""A COPY error names an earlier line of the file if quoted CSV fields before it contain line breaks.

The control has the same bad value on the same line, and no line break inside a field.
"""
import re

import harness
import psycopg

EXPECTED_LINE_NUMBER = 8
MULTILINE_INPUT = 'id,address,amount\n1,"Ann\n1 High St\nYork",10\n2,"Bob\n2 Low St\nBath",20\n3,Cy,oops\n'
CONTROL_INPUT = "id,address,amount\n" + "".join(f"{index},Ann,10\n" for index in range(10, 16)) + "3,Cy,oops\n"


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE payees (id int PRIMARY KEY, address text, amount numeric)")
        try:
            with connection.cursor().copy("COPY payees FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(CONTROL_INPUT if is_control else MULTILINE_INPUT)
        except psycopg.errors.InvalidTextRepresentation as error:
            line_number = int(re.search(r"payees, line (\d+)", str(error)).group(1))
        else:
            raise harness.SetupError("COPY accepted the amount 'oops'")
    return None if line_number == EXPECTED_LINE_NUMBER else f"expected line {EXPECTED_LINE_NUMBER}, got {line_number}"


harness.run_case(find_fault)
