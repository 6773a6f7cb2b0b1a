"""Seven TPC-H queries, each as a few stages of DuckDB over Parquet files.

Read them in order: each adds one idea. A `@regrow.recipe` function is what one task does. It gets
a list of files for each of its inputs, and a list of files to write. The function after a query's
recipes chains them into stages, and returns the last.

The tables are stored as /tpch/TABLE/..., the large ones in several parts.
"""

import duckdb

import regrow
from regrow import broadcast, gather, one_to_one, shuffle

CUSTOMER = "/tpch/customer/"
LINEITEM = "/tpch/lineitem/"
NATION = "/tpch/nation/"
ORDERS = "/tpch/orders/"
PART = "/tpch/part/"
PARTSUPP = "/tpch/partsupp/"
REGION = "/tpch/region/"
SUPPLIER = "/tpch/supplier/"


def write(outputs, sql, by=None, **tables):
    """Runs `sql` on `tables`, which are lists of Parquet files, and writes its rows to `outputs`.

    With `by`, the rows are dealt to the outputs by that column's hash. Equal keys then have the
    same output number in every task of every stage, so a shuffle brings them together.
    """
    database = duckdb.connect(config={"threads": 1})
    for name, files in tables.items():
        database.execute(f"create view {name} as from read_parquet({[str(f) for f in files]})")
    if by is None:
        database.execute(f"copy ({sql}) to '{outputs[0]}' (format parquet)")
        return
    database.execute(f"create table result as {sql}")
    for number, output in enumerate(outputs):
        share = f"from result where hash({by}) % {len(outputs)} = {number}"
        database.execute(f"copy ({share}) to '{output}' (format parquet)")


# Q6: a task for each part of a table, and one that gathers their sums.


@regrow.recipe
def q6_part(lineitem, outputs, date, discount, quantity):
    sql = f"""
        select sum(l_extendedprice * l_discount) as revenue from lineitem
        where l_shipdate >= date '{date}' and l_shipdate < date '{date}' + interval 1 year
          and l_discount between {discount} - 0.01 and {discount} + 0.01
          and l_quantity < {quantity}"""
    write(outputs, sql, lineitem=lineitem)


@regrow.recipe
def q6_total(parts, outputs):
    write(outputs, "select sum(revenue) as revenue from parts", parts=parts)


def q6(output, partitions, **params):
    parts = q6_part.stage(one_to_one(LINEITEM), params=params)
    return q6_total.stage(gather(parts), output=output)


# Q1: the same with groups. Averages do not add up, so the parts hand on sums and counts.


@regrow.recipe
def q1_part(lineitem, outputs, delta):
    sql = f"""
        select l_returnflag, l_linestatus, count(*) as lines,
               sum(l_quantity) as quantity, sum(l_extendedprice) as price,
               sum(l_extendedprice * (1 - l_discount)) as discounted,
               sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) as charge,
               sum(l_discount) as discount
        from lineitem where l_shipdate <= date '1998-12-01' - interval {delta} day
        group by all"""
    write(outputs, sql, lineitem=lineitem)


@regrow.recipe
def q1_total(parts, outputs):
    sql = """
        select l_returnflag, l_linestatus,
               sum(quantity) as sum_qty, sum(price) as sum_base_price,
               sum(discounted) as sum_disc_price, sum(charge) as sum_charge,
               sum(quantity) / sum(lines) as avg_qty, sum(price) / sum(lines) as avg_price,
               sum(discount) / sum(lines) as avg_disc, sum(lines)::bigint as count_order
        from parts group by all order by l_returnflag, l_linestatus"""
    write(outputs, sql, parts=parts)


def q1(output, partitions, **params):
    parts = q1_part.stage(one_to_one(LINEITEM), params=params)
    return q1_total.stage(gather(parts), output=output)


# Q3: joins. A small table is broadcast to every task. Two large ones are shuffled by their key.


@regrow.recipe
def q3_orders(orders, customer, outputs, segment, date):
    sql = f"""
        select o_orderkey, o_orderdate, o_shippriority
        from orders join customer on c_custkey = o_custkey
        where c_mktsegment = '{segment}' and o_orderdate < date '{date}'"""
    write(outputs, sql, by="o_orderkey", orders=orders, customer=customer)


@regrow.recipe
def q3_lines(lineitem, outputs, date):
    sql = f"""
        select l_orderkey, l_extendedprice * (1 - l_discount) as revenue
        from lineitem where l_shipdate > date '{date}'"""
    write(outputs, sql, by="l_orderkey", lineitem=lineitem)


@regrow.recipe
def q3_join(orders, lines, outputs):
    sql = """
        select l_orderkey, sum(revenue) as revenue, o_orderdate, o_shippriority
        from orders join lines on l_orderkey = o_orderkey
        group by all order by revenue desc, o_orderdate limit 10"""
    write(outputs, sql, orders=orders, lines=lines)


@regrow.recipe
def top(parts, outputs, order, limit):
    write(outputs, f"from parts order by {order} limit {limit}", parts=parts)


def q3(output, partitions, segment, date):
    orders = q3_orders.stage(
        one_to_one(ORDERS),
        broadcast(CUSTOMER),
        outputs=partitions,
        params={"segment": segment, "date": date},
    )
    lines = q3_lines.stage(one_to_one(LINEITEM), outputs=partitions, params={"date": date})
    best = q3_join.stage(shuffle(orders), shuffle(lines))
    params = {"order": "revenue desc, o_orderdate", "limit": 10}
    return top.stage(gather(best), output=output, params=params)


# Q5: six tables, and five joins.


@regrow.recipe
def q5_orders(orders, customer, nation, regions, outputs, region, date):
    sql = f"""
        select o_orderkey, c_nationkey, n_name
        from orders join customer on c_custkey = o_custkey
                    join nation on n_nationkey = c_nationkey
                    join region on r_regionkey = n_regionkey
        where r_name = '{region}'
          and o_orderdate >= date '{date}' and o_orderdate < date '{date}' + interval 1 year"""
    tables = {"orders": orders, "customer": customer, "nation": nation, "region": regions}
    write(outputs, sql, by="o_orderkey", **tables)


@regrow.recipe
def q5_lines(lineitem, supplier, nation, regions, outputs, region):
    sql = f"""
        select l_orderkey, s_nationkey, l_extendedprice * (1 - l_discount) as revenue
        from lineitem join supplier on s_suppkey = l_suppkey
                      join nation on n_nationkey = s_nationkey
                      join region on r_regionkey = n_regionkey
        where r_name = '{region}'"""
    tables = {"lineitem": lineitem, "supplier": supplier, "nation": nation, "region": regions}
    write(outputs, sql, by="l_orderkey", **tables)


@regrow.recipe
def q5_join(orders, lines, outputs):
    sql = """
        select n_name, sum(revenue) as revenue
        from orders join lines on l_orderkey = o_orderkey and s_nationkey = c_nationkey
        group by all"""
    write(outputs, sql, orders=orders, lines=lines)


@regrow.recipe
def q5_total(parts, outputs):
    sql = "select n_name, sum(revenue) as revenue from parts group by all order by revenue desc"
    write(outputs, sql, parts=parts)


def q5(output, partitions, region, date):
    places = broadcast(NATION), broadcast(REGION)
    orders = q5_orders.stage(
        one_to_one(ORDERS),
        broadcast(CUSTOMER),
        *places,
        outputs=partitions,
        params={"region": region, "date": date},
    )
    lines = q5_lines.stage(
        one_to_one(LINEITEM),
        broadcast(SUPPLIER),
        *places,
        outputs=partitions,
        params={"region": region},
    )
    parts = q5_join.stage(shuffle(orders), shuffle(lines))
    return q5_total.stage(gather(parts), output=output)


# Q9: what is broadcast is itself made by a stage.


@regrow.recipe
def q9_costs(partsupp, part, supplier, nation, outputs, color):
    sql = f"""
        select ps_partkey, ps_suppkey, ps_supplycost, n_name as nation
        from partsupp join part on p_partkey = ps_partkey
                      join supplier on s_suppkey = ps_suppkey
                      join nation on n_nationkey = s_nationkey
        where p_name like '%{color}%'"""
    write(outputs, sql, partsupp=partsupp, part=part, supplier=supplier, nation=nation)


@regrow.recipe
def q9_lines(lineitem, costs, outputs):
    sql = """
        select l_orderkey, nation,
               l_extendedprice * (1 - l_discount) - ps_supplycost * l_quantity as amount
        from lineitem join costs on ps_partkey = l_partkey and ps_suppkey = l_suppkey"""
    write(outputs, sql, by="l_orderkey", lineitem=lineitem, costs=costs)


@regrow.recipe
def q9_orders(orders, outputs):
    sql = "select o_orderkey, year(o_orderdate) as o_year from orders"
    write(outputs, sql, by="o_orderkey", orders=orders)


@regrow.recipe
def q9_join(orders, lines, outputs):
    sql = """
        select nation, o_year, sum(amount) as amount
        from orders join lines on l_orderkey = o_orderkey group by all"""
    write(outputs, sql, orders=orders, lines=lines)


@regrow.recipe
def q9_total(parts, outputs):
    sql = """
        select nation, o_year, sum(amount) as sum_profit
        from parts group by all order by nation, o_year desc"""
    write(outputs, sql, parts=parts)


def q9(output, partitions, **params):
    small = broadcast(PART), broadcast(SUPPLIER), broadcast(NATION)
    costs = q9_costs.stage(one_to_one(PARTSUPP), *small, params=params)
    lines = q9_lines.stage(one_to_one(LINEITEM), broadcast(costs), outputs=partitions)
    orders = q9_orders.stage(one_to_one(ORDERS), outputs=partitions)
    parts = q9_join.stage(shuffle(orders), shuffle(lines))
    return q9_total.stage(gather(parts), output=output)


# Q10: two shuffles in a row, first by order and then by customer.


@regrow.recipe
def q10_orders(orders, outputs, date):
    sql = f"""
        select o_orderkey, o_custkey from orders
        where o_orderdate >= date '{date}' and o_orderdate < date '{date}' + interval 3 month"""
    write(outputs, sql, by="o_orderkey", orders=orders)


@regrow.recipe
def q10_returns(lineitem, outputs):
    sql = """
        select l_orderkey, l_extendedprice * (1 - l_discount) as revenue
        from lineitem where l_returnflag = 'R'"""
    write(outputs, sql, by="l_orderkey", lineitem=lineitem)


@regrow.recipe
def q10_losses(orders, lines, outputs):
    sql = """
        select o_custkey, sum(revenue) as revenue
        from orders join lines on l_orderkey = o_orderkey group by all"""
    write(outputs, sql, by="o_custkey", orders=orders, lines=lines)


@regrow.recipe
def q10_customers(losses, customer, nation, outputs):
    sql = """
        select c_custkey, c_name, sum(revenue) as revenue,
               c_acctbal, n_name, c_address, c_phone, c_comment
        from losses join customer on c_custkey = o_custkey join nation on n_nationkey = c_nationkey
        group by all order by revenue desc limit 20"""
    write(outputs, sql, losses=losses, customer=customer, nation=nation)


def q10(output, partitions, **params):
    orders = q10_orders.stage(one_to_one(ORDERS), outputs=partitions, params=params)
    lines = q10_returns.stage(one_to_one(LINEITEM), outputs=partitions)
    losses = q10_losses.stage(shuffle(orders), shuffle(lines), outputs=partitions)
    best = q10_customers.stage(shuffle(losses), broadcast(CUSTOMER), broadcast(NATION))
    return top.stage(gather(best), output=output, params={"order": "revenue desc", "limit": 20})


# Q18: a grouping with as many groups as there are orders, which no one task sees all of.


@regrow.recipe
def q18_quantities(lineitem, outputs):
    sql = "select l_orderkey, sum(l_quantity) as quantity from lineitem group by all"
    write(outputs, sql, by="l_orderkey", lineitem=lineitem)


@regrow.recipe
def q18_large(quantities, outputs, quantity):
    sql = f"""
        select l_orderkey, sum(quantity) as total from quantities
        group by all having total > {quantity}"""
    write(outputs, sql, quantities=quantities)


@regrow.recipe
def q18_orders(orders, large, customer, outputs):
    sql = """
        select c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice, total
        from orders join large on l_orderkey = o_orderkey join customer on c_custkey = o_custkey"""
    write(outputs, sql, orders=orders, large=large, customer=customer)


def q18(output, partitions, **params):
    quantities = q18_quantities.stage(one_to_one(LINEITEM), outputs=partitions)
    large = q18_large.stage(shuffle(quantities), params=params)
    found = q18_orders.stage(one_to_one(ORDERS), broadcast(large), broadcast(CUSTOMER))
    params = {"order": "o_totalprice desc, o_orderdate", "limit": 100}
    return top.stage(gather(found), output=output, params=params)


QUERIES = {"q1": q1, "q3": q3, "q5": q5, "q6": q6, "q9": q9, "q10": q10, "q18": q18}
