-- The body of a table's stored function. NAME(delta[, limit[, place]]) returns the rows at a delta,
-- each as a map, and after so many the place at which to go on. store.lua describes the spaces.
local decimal, ffi, fiber = require('decimal'), require('ffi'), require('fiber')
local views = box.space[VIEWS]
local view = views and views:pairs():filter(function(it) return it[3] == NAME end):nth(1)
local definition = view and view[4] or error('that table is no longer in this server', 0)
local progress, table_id, shape, spaces, keys, values = unpack(definition)
local TUPLES_A_TURN = 200
local REFUSAL = 'a shard in this server has not applied delta %s, or no longer holds it'
local word = ffi.new('union { int64_t bits; double real; }')

local function scaled(digits, scale)
  return decimal.new(digits .. 'e-' .. scale)
end

local function of_number(column, number)
  local kind = column[3]
  if kind == 'BOOLEAN' then
    return number ~= 0
  elseif kind == 'DOUBLE' then
    word.bits = number
    -- As a Lua number, a whole one would be sent as an integer, and -0 as 0.
    return number == bit.lshift(1LL, 63) and ffi.new('double', word.real) or word.real
  elseif kind == 'DECIMAL' then
    return scaled(tostring(number):sub(1, -3), column[4])
  end
  return number > -2^53 and number < 2^53 and tonumber(number) or number
end

local function of_bytes(column, bytes)
  if column[3] == 'UUID' then
    -- Tarantool's own type refuses some, and a client then cannot decode the reply.
    return (bytes:hex():gsub('(........)(....)(....)(....)', '%1-%2-%3-%4-', 1))
  elseif column[3] ~= 'DECIMAL' then
    return bytes
  end
  local negative, size = bytes:byte() < 128, decimal.new(0)
  for i = 1, #bytes do
    local byte = i == 1 and bit.bxor(bytes:byte(), 128) or bytes:byte(i)
    size = size * 256 + (negative and 255 - byte or byte)
  end
  return scaled(negative and '-' .. tostring(size + 1) or tostring(size), column[4])
end

local function read_key(key, row)
  local at = 1
  for _, part in ipairs(keys) do
    local column, width = part[1], part[2]
    if column[1] % 2 == 0 then
      local number = 0LL + key:byte(at) - 128
      for i = at + 1, at + width - 1 do
        number = number * 256 + key:byte(i)
      end
      row[column[2]], at = of_number(column, number), at + width
    elseif width > 0 then
      row[column[2]], at = of_bytes(column, key:sub(at, at + width - 1)), at + width
    else
      local ends = key:find('\0\0', at, true)
      row[column[2]], at = (key:sub(at, ends - 1):gsub('%z\1', '\0')), ends + 2
    end
    if part[3] == 'hidden' then
      row[column[2]] = nil
    end
  end
end

local function varint(bytes, at)
  local number, shift = 0ULL, 0
  repeat
    local byte = bytes:byte(at)
    number, shift, at = bit.bor(number, bit.lshift(0ULL + byte % 128, shift)), shift + 7, at + 1
  until byte < 128
  return number, at
end

local by_id = {}
for _, value in ipairs(values) do
  by_id[value[1][1]] = value[1]
end

local function read_values(bytes, row)
  local at, id, number = 1
  while at <= #bytes do
    id, at = varint(bytes, at)
    number, at = varint(bytes, at)
    local column = by_id[tonumber(id)]
    if id % 2 == 1 then
      at = at + tonumber(number)
      if column then
        row[column[2]] = of_bytes(column, bytes:sub(at - tonumber(number), at - 1))
      end
    elseif column then
      local signed = bit.bxor(bit.rshift(number, 1), -bit.band(number, 1))
      row[column[2]] = of_number(column, ffi.cast('int64_t', signed))
    end
  end
end

local function row_of(space, tuple)
  local row, bytes = {}, tuple[3]
  for n = tuple[4] or 1, tuple[5] or 0 do
    bytes = bytes .. space:get({'', n})[3]
  end
  for _, value in ipairs(values) do
    local since, default = unpack(value[2])
    row[value[1][2]] = box.NULL
    if since and tuple[2] < since then
      bytes = bytes .. default
    end
  end
  read_key(tuple[1], row)
  read_values(bytes, row)
  return row
end

-- Returns a shard's space, if it can answer. That holds until the next yield.
local function checked(shard, needed, delta)
  local space = box.space[spaces[shard]]
  local mark = space and space:get({'', 0})
  if not mark or mark[4] < needed[shard] or mark[5] > delta then
    error(REFUSAL:format(delta), 0)
  end
  return space
end

return function(delta, limit, place)
  local recorded = box.space[progress] and box.space[progress]:get(table_id)
  local passed = 0
  for _, bound in ipairs(recorded and recorded[2] == shape and recorded[3] or {}) do
    passed = passed + (bound <= delta and 1 or 0)
  end
  if passed % 2 == 0 or delta % 1 ~= 0 then
    error(REFUSAL:format(delta), 0)
  end
  local needed, rows = recorded[4], setmetatable({}, {__serialize = 'seq'})
  for shard = 1, #spaces do
    checked(shard, needed, delta)
  end
  place = place ~= nil and place or {shape, 1, ''}
  if place[1] ~= shape then
    error('the shards have been rebuilt or moved since that place; begin again', 0)
  end
  local key, turn = place[3]:fromhex(), 0
  for shard = place[2], #spaces do
    local space = checked(shard, needed, delta)
    while true do
      local oldest = space:select({key}, {iterator = 'GT', limit = 1})[1]
      if not oldest then
        break
      elseif limit ~= nil and #rows >= limit then
        return rows, {shape, shard, key:hex()}
      end
      key = oldest[1]
      local tuple = space:select({key, delta}, {iterator = 'LE', limit = 1})[1]
      if tuple[1] == key and #tuple > 2 then
        rows[#rows + 1] = row_of(space, tuple)
      end
      turn = turn + 1
      if turn % TUPLES_A_TURN == 0 then
        fiber.yield()
        space = checked(shard, needed, delta)
      end
    end
    key = ''
  end
  return rows
end
