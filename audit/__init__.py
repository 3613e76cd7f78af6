"""A black-box check of Firth's promises, written from its manual and using only stock clients.

`cluster` starts and harms the processes, `clients` use them and fill a `record`, and `checks`
judge the record alone.
"""
