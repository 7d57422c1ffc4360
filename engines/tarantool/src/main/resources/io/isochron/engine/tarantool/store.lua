-- Every request of a node. A copy is one space, ordered by its first two fields:
--
--   {'', 0, VERSION, applied, floor, step, signature}
--                                            the mark; step names the last of an unfinished apply
--   {'', n, bytes}                           a piece of some large values
--   {key, delta, values[, first, last]}      a new version, and the pieces that its values go on in
--   {key, delta}                             a delete
--
-- A version ends at its key's next tuple. No request yields before it commits, so the mark that it
-- reads is true of all else that it reads or writes.
local fio, fun = require('fio'), require('fun')

local VERSION = 1
local AT_REST = ''
local PIECE_BYTES = 500000 -- By default a server refuses a tuple of over 1 MB.
local PAGE_BYTES = 1000000
local MARK = {'', 0}

local LOST, MOVED = {outcome = 'LOST'}, {outcome = 'MOVED'}
local reads, writes = {}, {}

local function copy(name)
  local space = box.space[name]
  local mark = space and space.index[0] and space:get(MARK)
  if not mark or mark[3] ~= VERSION then
    error(LOST)
  end
  return space, mark[4], mark[5], mark[6]
end

local function signature(space)
  local mark = space:get(MARK)
  return mark and mark[7] or ''
end

local function set_mark(space, applied, floor, step, signed)
  space:replace({'', 0, VERSION, applied, floor, step, signed or signature(space)})
end

local function token(name)
  local space = box.space[name]
  local tuple = space and space.index[0] and space:get(1)
  return tuple and tuple[2] or ''
end

-- The tuples from a place on. The empty key is no row's.
local function onward(space, place)
  if place[1] == '' then
    return space:pairs({''}, {iterator = 'GT'})
  end
  return space:pairs(place, {iterator = 'GE'})
end

local function values_of(space, tuple)
  if #tuple == 3 then
    return tuple[3]
  end
  local pieces = {tuple[3]}
  for n = tuple[4], tuple[5] do
    pieces[#pieces + 1] = (space:get({'', n}) or error(LOST))[3]
  end
  return table.concat(pieces)
end

local function add_large(space, key, delta, values)
  local first = space.index[0]:max({''})[2] + 1
  local n = first
  for at = PIECE_BYTES + 1, #values, PIECE_BYTES do
    space:insert({'', n, values:sub(at, at + PIECE_BYTES - 1)})
    n = n + 1
  end
  space:replace({key, delta, values:sub(1, PIECE_BYTES), first, n - 1})
end

local function remove(space, tuple)
  space:delete({tuple[1], tuple[2]})
  for n = tuple[4] or 1, tuple[5] or 0 do
    space:delete({'', n})
  end
end

reads.writer = token

function reads.signature(name)
  return signature((copy(name)))
end

function reads.list(prefix)
  local names = {}
  for _, space in box.space._vspace.index.name:pairs(prefix, {iterator = 'GE'}) do
    if space[3]:sub(1, #prefix) ~= prefix then
      break
    end
    names[#names + 1] = space[3]
  end
  return names
end

-- For each key, the delta and the values of its version at a delta, or 0. It may stop early.
function reads.last(name, writer, delta, keys)
  local space, applied, floor = copy(name)
  local found, bytes = {}, 0
  for i, key in ipairs(keys) do
    local tuple = space:select({key, delta}, {iterator = 'LE', limit = 1})[1]
    local exists = tuple and #tuple > 2 and tuple[1] == key
    found[2 * i - 1] = exists and tuple[2] or 0
    found[2 * i] = exists and values_of(space, tuple) or ''
    bytes = bytes + #found[2 * i]
    if bytes > PAGE_BYTES then
      break
    end
  end
  return applied, floor, token(writer), found
end

-- The versions among so many tuples that are valid at some delta from first to last, and the place
-- at which to go on. Each is its key, its delta, its end or 0, and its values.
function reads.page(name, writer, place, before, first, last, changed_only, with_values, most)
  local space, applied, floor = copy(name)
  local found, size, bytes = {}, 0, 0
  local held, held_key, held_from
  local function finish(ends)
    local ended = ends ~= 0 and ends <= last
    if #held > 2 and held_from <= last and (ends == 0 or ends > first)
        and (not changed_only or held_from > first or ended) then
      local values = with_values and values_of(space, held) or ''
      found[size + 1], found[size + 2], found[size + 3], found[size + 4] = held_key, held_from, ends, values
      size, bytes = size + 4, bytes + #held_key + #values
    end
  end
  for _, tuple in onward(space, place) do
    local key, from = tuple[1], tuple[2]
    if before and key >= before then
      break
    end
    if held then
      finish(key == held_key and from or 0)
    end
    if most == 0 or bytes > PAGE_BYTES then
      return applied, floor, token(writer), found, {key, from}
    end
    held, held_key, held_from, most = tuple, key, from, most - 1
  end
  if held then
    finish(0)
  end
  return applied, floor, token(writer), found, {}
end

function writes.drop(name)
  if box.space[name] then
    box.space[name]:drop()
  end
end

function writes.create(name)
  writes.drop(name)
  local space = box.schema.space.create(name, {engine = 'memtx'})
  space:create_index('changes', {parts = {1, 'string', 2, 'unsigned'}})
  set_mark(space, 0, 0, AT_REST)
end

function writes.settle(name)
  set_mark(copy(name))
end

-- A space whose key is a number, made if it is missing.
local function by_number(name)
  if not box.space[name] then
    box.schema.space.create(name, {engine = 'memtx'}):create_index('number')
  end
  return box.space[name]
end

function writes.replace_writer(name, expected, next_token)
  if token(name) ~= expected then
    return false
  end
  by_number(name):replace({1, next_token})
  return true
end

-- One step of an apply, which counts only straight after the step that it names. If that is none,
-- but an earlier apply is unfinished, it only answers with that one's last step.
function writes.add(name, expected, after, then_applied, next_step, changes, signed)
  local space, applied, floor, step = copy(name)
  if applied == expected and after == AT_REST and step ~= AT_REST then
    return step
  end
  if applied ~= expected or step ~= after then
    error(MOVED)
  end
  local tuple = {}
  for i = 1, #changes, 3 do
    local values = changes[i + 2]
    if values and #values > PIECE_BYTES then
      add_large(space, changes[i], changes[i + 1], values)
    else
      tuple[1], tuple[2], tuple[3] = changes[i], changes[i + 1], values or nil
      space:replace(tuple)
    end
  end
  set_mark(space, then_applied, floor, next_step, next_step == AT_REST and signed)
end

-- Looks at so many keys from one on, and removes those of their tuples that a function names.
-- Returns the key at which to go on, if there is one.
local function sweep(space, key, most, dead_tuple)
  local iterator = key == '' and 'GT' or 'GE'
  while true do
    local oldest = space:select({key}, {iterator = iterator, limit = 1})[1]
    if not oldest then
      return
    end
    key = oldest[1]
    if most == 0 then
      return key
    end
    local dead = dead_tuple(key, oldest)
    if dead then
      remove(space, dead)
    end
    iterator, most = dead and 'GE' or 'GT', most - 1
  end
end

-- A step that removes changes past the applied delta.
function writes.undo(name, expected, after, next_step, from, most)
  local space, applied, floor, step = copy(name)
  if applied ~= expected or step ~= after then
    error(MOVED)
  end
  set_mark(space, applied, floor, next_step)
  return sweep(space, from, most, function(key)
    local newest = space.index[0]:max({key})
    return newest[2] > applied and newest
  end)
end

-- Raises the floor, and removes changes that it has passed. Only a key's oldest may go: without a
-- later one, an earlier would seem to last.
function writes.purge(name, new_floor, from, most)
  local space, applied, floor, step = copy(name)
  if applied < new_floor then
    error(MOVED)
  end
  if floor < new_floor then
    set_mark(space, applied, new_floor, step)
  end
  return sweep(space, from, most, function(key, oldest)
    if oldest[2] > new_floor or #oldest == 2 then
      return oldest[2] <= new_floor and oldest
    end
    local later = space:select({key, oldest[2]}, {iterator = 'GT', limit = 1})[1]
    return later and later[1] == key and later[2] <= new_floor and oldest
  end)
end

-- The space PREFIX_views has {table id, stamp, name, definition} for each table's function.
function reads.views(prefix)
  local space = box.space[prefix .. 'views']
  return space and space:pairs():map(function(view) return view[2] end):totable() or {}
end

-- Whether a client's call of this name reaches a Lua function, which a stored one would hide.
local function is_global(name)
  local found = _G
  for part in name:gmatch('[^.:]+') do
    local has, value = pcall(function() return found[part] end)
    if not has or value == nil then return false end
    found = value
  end
  local meta = getmetatable(found)
  return type(found) == 'function' or type(meta) == 'table' and meta.__call ~= nil
end

-- A function reads its definition from there, and so stays: only its grantor may take a grant back.
-- Names go into its body in hexadecimal, so that none is ever read as Lua.
function writes.define(prefix, id, stamp, name, definition, body)
  local old = box.space._vfunc.index.name:get(name)
  if old and old[17] ~= prefix or not old and is_global(name) then
    error(('it has another function "%s"; drop that'):format(name), 0)
  elseif not old then
    body = ("function(...) return (function(VIEWS, NAME)\n%s\nend)(('%s'):fromhex(), ('%s'):fromhex())(...) end")
        :format(body, (prefix .. 'views'):hex(), name:hex())
    box.schema.func.create(name, {body = body, comment = prefix, setuid = true})
  end
  by_number(prefix .. 'views'):replace({id, stamp, name, definition})
end

-- A function with grants is left, and fails for want of a definition.
function writes.withdraw(prefix, progress, id)
  local view = by_number(prefix .. 'views'):delete(id)
  local old = view and box.space._vfunc.index.name:get(view[3])
  if old and old[17] == prefix and box.space._priv.index.object:count({'function', old[1]}) == 0 then
    box.schema.func.drop(view[3])
  end
  by_number(progress):delete(id)
end

function writes.advance(progress, views)
  for _, view in ipairs(views) do
    by_number(progress):replace(view)
  end
end

-- Under wal_mode = 'fsync' a server syncs only the logs that it has created itself. After a clean
-- stop it goes on in the one that it finds, unsynced. That is among those of the first write here.
local doubtful_logs

local function sync_logs()
  local folder, names = box.cfg.wal_dir, doubtful_logs
  if not names then
    names = fun.filter(function(name) return name:endswith('.xlog') end, assert(fio.listdir(folder))):totable()
    table.sort(names)
  end
  local newest
  for _, name in ipairs(names) do
    local file, failure = fio.open(fio.pathjoin(folder, name))
    if file then
      local synced = file:fdatasync()
      file:close()
      assert(synced, 'it cannot sync its log')
      newest = name
    elseif fio.path.exists(fio.pathjoin(folder, name)) then -- Else a snapshot has replaced it.
      error(failure)
    end
  end
  doubtful_logs = {newest}
end

local function durably(succeeded, ...)
  if succeeded then
    sync_logs()
  end
  return succeeded, ...
end

local function reply(succeeded, ...)
  if succeeded then
    return 'OK', ...
  end
  if ... == LOST or ... == MOVED then
    return (...).outcome
  end
  error(..., 0)
end

return function(request, ...)
  if reads[request] then
    return reply(pcall(reads[request], ...))
  end
  if box.cfg.wal_mode ~= 'fsync' then
    return "it does not have wal_mode = 'fsync', so it cannot count as a disk"
  end
  return reply(durably(pcall(box.atomic, writes[request], ...)))
end
