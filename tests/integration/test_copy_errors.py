"""The line that a failed COPY names."""

import re

import psycopg
import pytest

from sql_client import create_reference_database

VALID_ROWS = 'id,address\n1,"a\nb\n\nc"\n2,"""\n"\n'


def find_error_line(dsn, data):
    with psycopg.connect(dsn) as connection:
        connection.execute("CREATE TABLE payees (id int PRIMARY KEY, address varchar(9))")
        with pytest.raises(psycopg.Error) as error:
            with connection.cursor().copy("COPY payees FROM STDIN CSV HEADER") as copy:
                copy.write(data)
        connection.rollback()
    return int(re.search(r"payees, line (\d+)", str(error.value))[1])


@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
def test_error_names_the_line_of_the_file(cluster, postgres, line_ending):
    reference_dsn = create_reference_database(postgres.dsn)
    for bad_row in ["x,a\n", "1,duplicate\n3,a\n", '1,"a\nb"\n3,a\n', '3,"too\nlong\nvalue"\n', '3,"open\n']:
        data = (VALID_ROWS + bad_row).replace("\n", line_ending)
        assert find_error_line(cluster.dsn, data) == find_error_line(reference_dsn, data), data
