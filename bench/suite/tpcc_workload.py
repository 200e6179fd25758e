"""TPC-C's tables, five transactions and consistency conditions, for pgbench, with a round trip for each statement.

It departs from revision 5.11 of the specification in that it has no keying or think time, a client picks a warehouse
for each transaction, Delivery is not queued, and a last name is the number that the specification spells in syllables.
"""

DISTRICT_COUNT = 10
CUSTOMER_COUNT = 3000  # In each district, which starts with as many orders.
FIRST_UNDELIVERED_ORDER = 2101
ITEM_COUNT = 100_000
MAX_LINE_COUNT = 15
LAST_NAME_COUNT = 1000

SCHEMA = f"""
CREATE TABLE warehouse (w_id int PRIMARY KEY, w_name varchar(10), w_address varchar(71), w_tax numeric(4, 4),
    w_ytd numeric(12, 2));
CREATE TABLE district (d_w_id int, d_id int, d_name varchar(10), d_address varchar(71), d_tax numeric(4, 4),
    d_ytd numeric(12, 2), d_next_o_id int, PRIMARY KEY (d_w_id, d_id));
CREATE TABLE customer (c_w_id int, c_d_id int, c_id int, c_first varchar(16), c_middle char(2), c_last varchar(16),
    c_address varchar(71), c_phone char(16), c_since timestamp, c_credit char(2), c_credit_lim numeric(12, 2),
    c_discount numeric(4, 4), c_balance numeric(12, 2), c_ytd_payment numeric(12, 2), c_payment_cnt int,
    c_delivery_cnt int, c_data varchar(500), PRIMARY KEY (c_w_id, c_d_id, c_id));
CREATE INDEX ON customer (c_w_id, c_d_id, c_last, c_first);
CREATE TABLE history (h_c_w_id int, h_c_d_id int, h_c_id int, h_w_id int, h_d_id int, h_date timestamp,
    h_amount numeric(6, 2), h_data varchar(24));
CREATE TABLE orders (o_w_id int, o_d_id int, o_id int, o_c_id int, o_entry_d timestamp, o_carrier_id int, o_ol_cnt int,
    o_all_local int, PRIMARY KEY (o_w_id, o_d_id, o_id));
CREATE INDEX ON orders (o_w_id, o_d_id, o_c_id, o_id);
CREATE TABLE new_order (no_w_id int, no_d_id int, no_o_id int, PRIMARY KEY (no_w_id, no_d_id, no_o_id));
CREATE TABLE order_line (ol_w_id int, ol_d_id int, ol_o_id int, ol_number int, ol_i_id int, ol_supply_w_id int,
    ol_delivery_d timestamp, ol_quantity int, ol_amount numeric(6, 2), ol_dist_info char(24),
    PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number));
CREATE TABLE item (i_id int PRIMARY KEY, i_im_id int, i_name varchar(24), i_price numeric(5, 2), i_data varchar(50));
CREATE TABLE stock (s_w_id int, s_i_id int, s_quantity int,
    {", ".join(f"s_dist_{district:02} char(24)" for district in range(1, DISTRICT_COUNT + 1))},
    s_ytd int, s_order_cnt int, s_remote_cnt int, s_data varchar(50), PRIMARY KEY (s_w_id, s_i_id))"""


def format_random_integer(low: int, high: int) -> str:
    return f"({low} + floor(random() * {high - low + 1})::int)"


def format_random_text(length: int) -> str:
    return f"substr(repeat(md5(random()::text), {length // 32 + 1}), 1, {length})"


LOAD_ITEMS = f"""INSERT INTO item SELECT id, {format_random_integer(1, 10_000)}, {format_random_text(19)},
    {format_random_integer(100, 10_000)} / 100.0, {format_random_text(38)} FROM generate_series(1, {ITEM_COUNT}) id"""


def list_load_statements(warehouse: int) -> list[str]:
    districts = f"generate_series(1, {DISTRICT_COUNT}) d"
    customers = f"{districts}, generate_series(1, {CUSTOMER_COUNT}) c"
    is_delivered = f"c < {FIRST_UNDELIVERED_ORDER}"
    line_count = "5 + (c * 7 + d) % 11"
    tax = f"{format_random_integer(0, 2000)} / 10000.0"
    last_name = f"({format_random_integer(0, 255)} | {format_random_integer(0, 999)}) % {LAST_NAME_COUNT}"
    return [
        f"INSERT INTO warehouse VALUES ({warehouse}, {format_random_text(8)}, {format_random_text(56)}, {tax}, 300000)",
        f"""INSERT INTO district SELECT {warehouse}, d, {format_random_text(8)}, {format_random_text(56)}, {tax}, 30000,
            {CUSTOMER_COUNT + 1} FROM {districts}""",
        f"""INSERT INTO customer SELECT {warehouse}, d, c, {format_random_text(12)}, 'OE',
            (CASE WHEN c <= {LAST_NAME_COUNT} THEN c - 1 ELSE {last_name} END)::text, {format_random_text(56)},
            {format_random_text(16)}, localtimestamp, CASE WHEN random() < 0.1 THEN 'BC' ELSE 'GC' END, 50000,
            {format_random_integer(0, 5000)} / 10000.0, -10, 10, 1, 0, {format_random_text(400)} FROM {customers}""",
        f"""INSERT INTO history SELECT {warehouse}, d, c, {warehouse}, d, localtimestamp, 10, {format_random_text(18)}
            FROM {customers}""",
        # 1009 is coprime to CUSTOMER_COUNT, so each customer has one order.
        f"""INSERT INTO orders SELECT {warehouse}, d, c, c * 1009 % {CUSTOMER_COUNT} + 1, localtimestamp,
            CASE WHEN {is_delivered} THEN {format_random_integer(1, 10)} END, {line_count}, 1 FROM {customers}""",
        f"INSERT INTO new_order SELECT {warehouse}, d, c FROM {customers} WHERE NOT {is_delivered}",
        f"""INSERT INTO order_line SELECT {warehouse}, d, c, line, {format_random_integer(1, ITEM_COUNT)}, {warehouse},
            CASE WHEN {is_delivered} THEN localtimestamp END, 5,
            CASE WHEN {is_delivered} THEN 0 ELSE {format_random_integer(1, 999_999)} / 100.0 END,
            {format_random_text(24)} FROM {customers}, generate_series(1, {MAX_LINE_COUNT}) line
            WHERE line <= {line_count} ORDER BY d, c, line""",
        f"""INSERT INTO stock SELECT {warehouse}, id, {format_random_integer(10, 100)},
            {", ".join([format_random_text(24)] * DISTRICT_COUNT)}, 0, 0, 0, {format_random_text(38)}
            FROM generate_series(1, {ITEM_COUNT}) id""",
    ]


def format_skewed_random(mask: int, low: int, high: int) -> str:
    """The specification's NURand, with C = 0."""
    return f"((random(0, {mask}) | random({low}, {high})) % {high - low + 1} + {low})"


def format_warehouse_choice(remote_percentage: int) -> str:
    return (f"CASE WHEN :warehouses > 1 AND random(1, 100) <= {remote_percentage} "
            "THEN (:w + random(0, :warehouses - 2)) % :warehouses + 1 ELSE :w END")


CHOOSE_DISTRICT = rf"""\set w random(1, :warehouses)
\set d random(1, {DISTRICT_COUNT})"""
CUSTOMER_KEY = "c_w_id = :c_w AND c_d_id = :c_d AND c_id = :c_id"
# Sets c_id. For 60%, it is the middle customer of those with a last name.
CHOOSE_CUSTOMER = rf"""\if random(1, 100) <= 60
\set last_name {format_skewed_random(255, 0, LAST_NAME_COUNT - 1)}
SELECT count(c_id) AS name_count FROM customer WHERE c_w_id = :c_w AND c_d_id = :c_d AND c_last = :last_name \gset
\set middle (:name_count - 1) / 2
SELECT c_id FROM customer WHERE c_w_id = :c_w AND c_d_id = :c_d AND c_last = :last_name
    ORDER BY c_first LIMIT 1 OFFSET :middle \gset
\else
\set c_id {format_skewed_random(1023, 1, CUSTOMER_COUNT)}
\endif"""

LINE_NUMBERS = range(1, MAX_LINE_COUNT + 1)
# A line's key is 16 times its item, plus a number that makes it unique. Lines run in the order of their keys, because
# PostgreSQL would otherwise lose a second to each deadlock.
NO_KEY = 16 * (ITEM_COUNT + 2)
NEXT_KEY = "least(" + ", ".join(f"CASE WHEN :key_{number} > :key THEN :key_{number} ELSE {NO_KEY} END"
                                for number in LINE_NUMBERS) + ")"
DISTRICT_INFO = "CASE :d::int " + " ".join(f"WHEN {district} THEN s_dist_{district:02}"
                                           for district in range(1, DISTRICT_COUNT + 1)) + " END"


def format_line_choice(number: int) -> str:
    item = (f"CASE WHEN :has_unknown_item AND {number} = :line_count THEN {ITEM_COUNT + 1} "
            f"ELSE {format_skewed_random(8191, 1, ITEM_COUNT)} END")
    return rf"""\set key_{number} CASE WHEN {number} <= :line_count THEN 16 * {item} + {number} ELSE {NO_KEY} END
\set supplier_{number} {format_warehouse_choice(1)}
\set all_local CASE WHEN {number} <= :line_count AND :supplier_{number} <> :w THEN 0 ELSE :all_local END
"""


def format_order_line(number: int) -> str:
    stock_key = f"s_w_id = :supplier_{number} AND s_i_id = :item"
    return rf"""\if {number} <= :line_count
\set key {NEXT_KEY}
\set item :key / 16
\set i_price 0
SELECT i_price, i_name, i_data FROM item WHERE i_id = :item \aset
\if :i_price > 0
SELECT s_quantity, s_data, {DISTRICT_INFO} AS dist_info FROM stock WHERE {stock_key} FOR UPDATE \gset
\set quantity random(1, 10)
\set s_quantity :s_quantity - :quantity + CASE WHEN :s_quantity >= :quantity + 10 THEN 0 ELSE 91 END
\set remote_count CASE WHEN :supplier_{number} = :w THEN 0 ELSE 1 END
\set amount :quantity * :i_price
UPDATE stock SET s_quantity = :s_quantity, s_ytd = s_ytd + :quantity, s_order_cnt = s_order_cnt + 1,
    s_remote_cnt = s_remote_cnt + :remote_count WHERE {stock_key};
INSERT INTO order_line VALUES (:w, :d, :o_id, {number}, :item, :supplier_{number}, NULL, :quantity, :amount,
    :dist_info);
\endif
\endif
"""


NEW_ORDER = rf"""{CHOOSE_DISTRICT}
\set c_id {format_skewed_random(1023, 1, CUSTOMER_COUNT)}
\set line_count random(5, {MAX_LINE_COUNT})
\set has_unknown_item random(1, 100) = 1
\set all_local 1
\set key 0
{"".join(map(format_line_choice, LINE_NUMBERS))}
BEGIN;
SELECT c_discount, c_last, c_credit, w_tax FROM customer, warehouse
    WHERE w_id = :w AND c_w_id = w_id AND c_d_id = :d AND c_id = :c_id \gset
SELECT d_next_o_id AS o_id, d_tax FROM district WHERE d_w_id = :w AND d_id = :d FOR UPDATE \gset
\set next_o_id :o_id + 1
UPDATE district SET d_next_o_id = :next_o_id WHERE d_w_id = :w AND d_id = :d;
INSERT INTO orders VALUES (:w, :d, :o_id, :c_id, localtimestamp, NULL, :line_count, :all_local);
INSERT INTO new_order VALUES (:w, :d, :o_id);
{"".join(map(format_order_line, LINE_NUMBERS))}
\if :i_price > 0
COMMIT;
\else
ROLLBACK;
\endif
"""

PAYMENT = rf"""{CHOOSE_DISTRICT}
\set c_w {format_warehouse_choice(15)}
\set c_d CASE WHEN :c_w = :w THEN :d ELSE random(1, {DISTRICT_COUNT}) END
\set amount random(100, 500000) / 100.0
BEGIN;
UPDATE warehouse SET w_ytd = w_ytd + :amount WHERE w_id = :w RETURNING w_name, w_address \gset
UPDATE district SET d_ytd = d_ytd + :amount WHERE d_w_id = :w AND d_id = :d RETURNING d_name, d_address \gset
{CHOOSE_CUSTOMER}
SELECT c_first, c_middle, c_last, c_address, c_phone, c_since, c_credit_lim, c_discount, c_balance,
    c_credit = 'BC' AS has_bad_credit FROM customer WHERE {CUSTOMER_KEY} FOR UPDATE \gset
\if :has_bad_credit
UPDATE customer SET c_balance = c_balance - :amount, c_ytd_payment = c_ytd_payment + :amount,
    c_payment_cnt = c_payment_cnt + 1, c_data = substr(concat_ws(' ', c_id, c_d_id, c_w_id, :d::int, :w::int,
    :amount::numeric, c_data), 1, 500) WHERE {CUSTOMER_KEY};
\else
UPDATE customer SET c_balance = c_balance - :amount, c_ytd_payment = c_ytd_payment + :amount,
    c_payment_cnt = c_payment_cnt + 1 WHERE {CUSTOMER_KEY};
\endif
INSERT INTO history VALUES (:c_w, :c_d, :c_id, :w, :d, localtimestamp, :amount,
    :w_name::text || '    ' || :d_name::text);
COMMIT;
"""

ORDER_STATUS = rf"""{CHOOSE_DISTRICT}
\set c_w :w
\set c_d :d
BEGIN ISOLATION LEVEL REPEATABLE READ;
{CHOOSE_CUSTOMER}
SELECT c_balance, c_first, c_middle, c_last FROM customer WHERE {CUSTOMER_KEY} \gset
SELECT o_id, o_entry_d, o_carrier_id FROM orders WHERE o_w_id = :w AND o_d_id = :d AND o_c_id = :c_id
    ORDER BY o_id DESC LIMIT 1 \gset
SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM order_line
    WHERE ol_w_id = :w AND ol_d_id = :d AND ol_o_id = :o_id;
COMMIT;
"""

DISTRICT_DELIVERY = r"""\set d :d + 1
\set o_id 0
SELECT no_o_id AS o_id FROM new_order WHERE no_w_id = :w AND no_d_id = :d ORDER BY no_o_id LIMIT 1 FOR UPDATE \aset
\if :o_id > 0
DELETE FROM new_order WHERE no_w_id = :w AND no_d_id = :d AND no_o_id = :o_id;
UPDATE orders SET o_carrier_id = :carrier WHERE o_w_id = :w AND o_d_id = :d AND o_id = :o_id RETURNING o_c_id \gset
UPDATE order_line SET ol_delivery_d = localtimestamp WHERE ol_w_id = :w AND ol_d_id = :d AND ol_o_id = :o_id;
SELECT sum(ol_amount) AS total FROM order_line WHERE ol_w_id = :w AND ol_d_id = :d AND ol_o_id = :o_id \gset
UPDATE customer SET c_balance = c_balance + :total, c_delivery_cnt = c_delivery_cnt + 1
    WHERE c_w_id = :w AND c_d_id = :d AND c_id = :o_c_id;
\endif
"""
DELIVERY = rf"""\set w random(1, :warehouses)
\set carrier random(1, 10)
\set d 0
BEGIN;
{DISTRICT_DELIVERY * DISTRICT_COUNT}
COMMIT;
"""

STOCK_LEVEL = rf"""{CHOOSE_DISTRICT}
\set threshold random(10, 20)
BEGIN;
SELECT d_next_o_id AS o_id FROM district WHERE d_w_id = :w AND d_id = :d \gset
\set first_o_id :o_id - 20
SELECT count(DISTINCT s_i_id) FROM order_line, stock WHERE ol_w_id = :w AND ol_d_id = :d AND ol_o_id >= :first_o_id
    AND ol_o_id < :o_id AND s_w_id = :w AND s_i_id = ol_i_id AND s_quantity < :threshold;
COMMIT;
"""

# Each transaction's script, and its percentage of the mix.
TRANSACTIONS = {"new_order": (NEW_ORDER, 45), "payment": (PAYMENT, 43), "order_status": (ORDER_STATUS, 4),
                "delivery": (DELIVERY, 4), "stock_level": (STOCK_LEVEL, 4)}

ORDERS = "FROM orders GROUP BY 1, 2"
NEW_ORDERS = "FROM new_order GROUP BY 1, 2"
# The conditions of clause 3.3.2, by number, as pairs of queries that must return the same rows. 5 to 7, 10 and 12 are
# summed over each district.
CONSISTENCY_CONDITIONS = {
    "1": ("SELECT w_id, w_ytd FROM warehouse", "SELECT d_w_id, sum(d_ytd) FROM district GROUP BY 1"),
    "2, for orders": ("SELECT d_w_id, d_id, d_next_o_id - 1 FROM district",
                      f"SELECT o_w_id, o_d_id, max(o_id) {ORDERS}"),
    "2 and 3": (f"SELECT no_w_id, no_d_id, max(no_o_id), min(no_o_id) + count(*) - 1 {NEW_ORDERS}",
                "SELECT d_w_id, d_id, d_next_o_id - 1, d_next_o_id - 1 FROM district "
                "WHERE EXISTS (SELECT FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id)"),
    "4, 6 and 7": ("SELECT o_w_id, o_d_id, sum(o_ol_cnt), sum(o_ol_cnt * o_id), "
                   f"sum(o_ol_cnt) FILTER (WHERE o_carrier_id IS NOT NULL) {ORDERS}",
                   "SELECT ol_w_id, ol_d_id, count(*), sum(ol_o_id), count(ol_delivery_d) "
                   "FROM order_line GROUP BY 1, 2"),
    "5": ("SELECT o_w_id, o_d_id, count(*), sum(o_id) FROM orders WHERE o_carrier_id IS NULL GROUP BY 1, 2",
          f"SELECT no_w_id, no_d_id, count(*), sum(no_o_id) {NEW_ORDERS}"),
    "8 and 9": ("SELECT d_w_id, d_id, d_ytd FROM district",
                "SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2"),
    "10": ("SELECT c_w_id, c_d_id, sum(c_ytd_payment), sum(c_payment_cnt) FROM customer GROUP BY 1, 2",
           "SELECT h_c_w_id, h_c_d_id, sum(h_amount), count(*) FROM history GROUP BY 1, 2"),
    "12": ("SELECT c_w_id, c_d_id, sum(c_balance + c_ytd_payment) FROM customer GROUP BY 1, 2",
           "SELECT ol_w_id, ol_d_id, sum(ol_amount) FROM order_line WHERE ol_delivery_d IS NOT NULL GROUP BY 1, 2"),
    "of the stock": ("SELECT sum(s_ytd), sum(s_order_cnt) FROM stock",
                     f"SELECT sum(ol_quantity), count(*) FROM order_line WHERE ol_o_id > {CUSTOMER_COUNT}"),
}
