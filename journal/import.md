# Importing from PostgreSQL
