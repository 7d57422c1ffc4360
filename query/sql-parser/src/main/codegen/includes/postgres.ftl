/** What may follow FOR SYSTEM_TIME AS OF besides an instant: DELTA n, or DELTA ALL for history. */
SqlNode Period() :
{
    final Span s;
    final List<SqlNode> delta = new ArrayList<SqlNode>();
    final SqlNode e;
}
{
    <DELTA> { s = span(); }
    (
        <ALL>
    |
        e = Expression(ExprContext.ACCEPT_NON_QUERY) { delta.add(e); }
    )
    {
        return new SqlSpecialOperator("DELTA", SqlKind.OTHER).createCall(s.end(this), delta);
    }
}

/**
 * OPERATOR "name": a binary operator that Calcite lacks, or ranks unlike PostgreSQL. For
 * comparison, Calcite ranks = at 30, LIKE at 32, + at 40, * at 60 and a sign at 80.
 */
void NamedOperator(List<Object> list, ExprContext exprContext, Span s) :
{
    final SqlIdentifier id;
}
{
    <OPERATOR> id = SimpleIdentifier()
    {
        checkNonQueryExpression(exprContext);
        final String name = id.getSimple();
        final int rank =
            name.equals("::") || name.equals("[]") ? 94
            : name.equals("collate") ? 76
            : name.equals("at time zone") ? 74
            : name.equals("^") ? 70
            : name.equals("%") ? 60
            : name.endsWith("distinct from") ? 28
            : name.equals("from") ? 2
            : 36;
        list.add(
            new SqlParserUtil.ToTreeListItem(
                new SqlBinaryOperator(name, SqlKind.OTHER, rank, true, null, null, null),
                id.getParserPosition()));
    }
    AddExpression2b(list, ExprContext.ACCEPT_SUB_QUERY)
}
